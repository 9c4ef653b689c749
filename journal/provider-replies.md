# What a reply proves

## The problem

Outside tests of the first release played replies that our mocks never sent, and got false outcomes. A hosting platform's 402 declined a charge that had been applied.
A 200 was fulfilled whatever its body said. A rotated secret failed 20 of 20 obligations. A rewritten pull request body, dropped Slack metadata and a preempted pod each
made an effect look absent. The common cause: a connector read each reply as if the provider's own handler had written it, under the right configuration, about an object
that nobody else touches.

We added these cases to the mocks first (`Condition`, `ProxyReply`) and ran `ProviderRepliesIT`, a real node with one mock for each scenario. All 39 scenarios failed with the old
connectors, and pass with the new ones. Three more were added afterwards and not run against the old code. No live service was called.

## HTTP statuses

| Question | Options | Choice |
|---|---|---|
| A bare 402 | Declined, misconfigured or refused | Refused. Misconfigured would let one declined card at a provider that follows the old protocol pause its account for good |
| A bare 422 | Invalid, by its definition; or refused | Refused. Both GitHub and Kubernetes send 422 for configuration, and a wrong `refused` costs only time. The new `"state":"invalid"` is final at once |
| 406, 415, 417, 428 | Misconfigured, since our headers never vary; or refused | Refused, in case an application uses one for its content |
| 501, 505, 511 | Not applied, by their definitions; or unknown | Unknown. `not_applied_statuses` states the opposite where it is known |
| 202 with `"state":"pending"` and no lookup | Fulfilled, as a bare 202 is; or in doubt | In doubt: the provider has said that it may still decline. A resend under the key gets the answer |
| Where the table lives | `Evidence.fromStatus`, or our connectors | Our connectors. A changed `fromStatus` would close attempts for existing connectors that rely on its unknown |

A fixed `webhook-id` for lookups, different from the send's, is not enough: a deduplicating receiver would drop every lookup after the first. Each has a random one.

## Markers that disappear

A pull request of the same branch, or a message with the same words, could be counted as the effect. That is usually true, and false when a person did the same in those seconds.
So a similar object only rules out a proof of absence. GitHub's GraphQL edit history might prove ownership; it is a second API under another URL, and was not built.
Treating every bot message without a key as suspect was rejected: one chatty bot would keep every doubt in its channel open.

## Slack's history limit

A lookup read from an hour before the obligation's record, at 15 messages a minute for some apps. Slack's older documentation also says that `oldest` without `latest`
pages forwards, so in a channel with more than 15 messages a minute the scan would never end.

| Option | Verdict |
|---|---|
| A smaller `max_clock_skew` | Trades the wait for duplicates |
| The attempt's wall time, corrected by the `Date` header | Wrong after a clock that was ahead is stepped back: the offset is zero by then |
| The attempt's monotonic age, subtracted from the earlier of the vendor's time and ours | Chosen. Only the sender has that age, so a new leader still reads the hour |

One 503 in a channel with a message every 10 s cost 125 history requests before. One pass over the hour has 24 pages, and the test now requires fewer requests than that in all.
The history's 429 paused the channel's posts. A scheduler scope for lookups would have needed its own tokens and reports; the scope `CALL` only delays that obligation.

## Preempted pods

| Option | Verdict |
|---|---|
| Never resend a create | No duplicate, but every lost request ends as `outcome_unknown` |
| Create a gated pod, then remove the gate, as Stripe's two steps | No duplicate, but a pod that is gone still has no outcome, and a token without `patch` could start nothing |
| A finalizer, removed before the outcome is recorded | A crash between the two loses the evidence again |
| A finalizer, removed after the outcome, from a replicated index | Chosen. It costs one call and one command for each pod, and a token without `patch` still gets outcomes |

The cleanup is no part of the obligation, so a failing one blocks no lane. It waits while an unanswered create may arrive, because a released and deleted pod frees its name.
That wait is `max_sender_pause`, not half of `key_retention`, since a finalizer also holds up a node's drain.

A finalizer does not answer everything. The kubelet writes `ContainerStatusUnknown` both for a container that it never created and for one that it lost. Waiting 24 hours
could not help, so the evidence `untraceable` ends the wait. The exploration's provider gives that reply for any finished key.

An image that cannot be pulled stays pending without end, now that `pending` no longer times out. Reading it as unknown would restore the timeout, but a few such pods would
open the provider's breaker, and the container can still start. Not done.

## Defaults

- Pods meet the `restricted` standard. `runAsNonRoot` alone leaves an image whose user is root pending, so the user id is set too. Retrying with a security context after a refusal
  would have kept old pods unchanged, but needs state in the connector and makes a resend differ from its send.
- GitHub requests name no version. Pinning 2026-03-10 would only move the date, and an older Enterprise Server cannot know it. GitHub's documentation says that unversioned
  requests move to the oldest supported version.
