# Audit of the connectors, the gateway and the scheduler

One author wrote the connectors and their mocks, so the tests could not show a shared misreading. This audit, by a model that wrote neither, read both against
outside sources. No live service was called. An issue thread is a user's report, not a vendor's promise; a report was enough to withdraw a claim, never to make one.

**Wrong** means that an outcome could be false or an effect duplicated. **Mismatch** costs availability. Each was fixed, and had a failing test first unless noted.

## Vendors

| Assumption | Source | Verdict |
|---|---|---|
| Stripe: the API version, the confirm and cancel parameters, the intent and refund statuses, and that a cancelled intent never charges | `stripe` 23.4.0: `apiVersion.js`, `PaymentIntents.d.ts`, `Refunds.d.ts` | Holds |
| Stripe: 429, and 400 `rate_limit`, are throttling; 409 and `idempotency_error` prove nothing | The same package: `Error.js`, `RequestSender.js` | Holds |
| Stripe: without `payment_method`, the default source is charged | `PaymentIntents.d.ts` promises that only with `confirm=true` at creation, which we never send | **Mismatch**, shared by the mock and both examples. The field is required |
| Stripe: a 400 is the obligation's fault | The SDK's codes `livemode_mismatch` and `testmode_charges_only`; the cross-mode message as quoted in public repositories | **Mismatch**: a test key failed a whole backlog. Now misconfigured |
| Stripe: keys last 24 h and replay a 500; lists do not lag | Only the project's earlier notes on Stripe's pages | Not checked again |
| Stripe: a repaired 500 cannot race a second confirm or a cancel | None found | Unconfirmed |
| Slack: up to 40,000 characters are one message | slackapi/java-slack-sdk#704, a maintainer's answer: split near 4,000 | **Wrong**: one obligation made several messages. The limit is 4,000 |
| Slack: the history shows the metadata's payload | slackapi/python-slack-sdk#1501: it is stripped for an unregistered type, unless `include_all_metadata` is set, as it is | Holds by report. As a precaution, our type without a key is now unknown, not absent |
| Slack: the error lists are complete | `chat.postMessage.json` in slack-ruby/slack-api-ref | **Mismatch**: five refusals of the account created doubts. `fatal_error` is rightly unknown |
| GitHub: list parameters and `Link` paging | `@octokit/openapi-types`, `pulls/list` | Holds |
| GitHub: primary and secondary limits | `@octokit/plugin-throttling` 11.0.5 | Holds |
| GitHub: the `head` filter finds every pull request of a branch | github/docs#16647, kiegroup/github-action-build-chain#221 (a renamed fork), octokit/octokit.js#2710 | **Wrong**, shared by the mock: `expired`, `invalid` or a duplicate for a pull request that exists. A scan by creation time now follows the filter |
| Kubernetes: `$$` escapes `$`; a gated pod is not scheduled | `@kubernetes/client-node` 1.3.0: `V1Container`, `V1PodSpec` | Holds |
| Kubernetes: a failed pod with no running container never ran | `rejectPod` in the kubelet writes a status with no container states, also for a running pod after a restart (kubernetes/kubernetes#123859). A lost container is `waiting`, with a `lastState` | **Wrong**, shared by the mock. Only `StartError` and `InvalidImageName` decline |
| Kubernetes: a tombstone proves that no pod ran | Our own contract: a pod may be deleted after `key_retention`, and rule R4 has no time limit | **Wrong**: `expired` for a sandbox that ran. It now counts only within half of `key_retention` from the record |

## HTTP

| Assumption | Source | Verdict |
|---|---|---|
| Every 3xx means "not applied" | RFC 9110, 15.4.4, as quoted in public repositories: 303 points to the result of a POST | **Wrong**, in every connector: the attempt was closed and sent again. 302 and 303 are unknown |
| 408 means "not applied" | envoyproxy/envoy#19725: 408 after the whole request was forwarded | **Wrong**. It needs `"state":"absent"`, which the mock already sent. By the same reasoning, 499 is unknown. The conformance suite checks all four statuses |
| 407 and 421 reject the content | Their definitions: proxy credentials and routing | **Mismatch**. Now misconfigured |
| No resend, pipelining or redirect | Vert.x 5.2.3: `UnpooledHttpClientConnection`, `Http1ClientConnection`, `HttpClientRequestImpl` | Holds |
| No byte leaves before `end`, so `not_sent` is a proof | `Http1ClientConnection.beginRequest` | Holds |
| A broken or truncated response is no evidence | `validateMessage`, `Stream.onClose` | Holds |
| HTTP/1.1 only, with no proxy or decompression, so the size limit counts real bytes | `HttpClientConfig`, `HttpClientOptions`, `TcpHttpClientTransport` | Holds |
| The host name is verified with and without `ca_file`; TLS 1.2 or newer | `HttpClientBase.sslOptions`, `TcpHttpClientTransport`, `SSLOptions` | Holds |
| `call_timeout` covers name resolution, the handshake and the body | `ActiveCall`: one timer from the start | Holds |
| The first chunk's buffer can grow | `VertxHandler.safeBuffer` | Holds. We guessed that it would fail under TLS; a test with 60 kB passed |
| 1.5 s is below every keep-alive timeout | Vert.x applies `Keep-Alive: timeout=` only in its own pool | **Mismatch**: needless doubts. Our pool now uses at most half of that timeout |

## The scheduler

In virtual time, at 200/s on three nodes (`RateLimitTest`, `ProviderFaultTest`):

| Case | Cause | Before | After |
|---|---|---|---|
| Two nodes wake from a pause: most calls in a second | They used permits that the issuer had given away | 266 | at most 202 |
| One target hangs for 30 s: calls | Stall detection needed four targets | 4,014 | under 100 |
| A provider hangs from the node's start: calls in 10 s | It also needed one reply | 2,000 | under 250 |
| 30 s of errors, one target: obligations in doubt | 8 failures on each node, and most probes were new obligations | 68 | 28 |
| The same, many targets | The probes | 53 | 29 |
| The same, one target, for an hour | The probes | 549 | 160 |

Two changes had no failing test first, because the old interface could not express one. A permit now starts just before the write, not before the connection
opens. And an obligation that is invalid without a request no longer counts as a reply, which closed the breaker.

A scope's last unstarted permit is never void, so that a node whose lease keeps ending still makes progress. Probing with doubts alone was rejected: doubts that
always fail would hold the breaker open. 28 is not yet a handful. What is left is each node's own count of failures, late successes that reset it, and those probes.

`bench backlog --streams 5000 --seconds 30`, alternately, on an overloaded host. The first pair had two cores for everything, and the others five. The old build also lacked some unrelated commits.

| Pair | Utilization, old / new | Busiest second after the restart | Busiest second of the whole run |
|---|---|---|---|
| 1 | 0.912 / 0.932 | 202 / 202 | 366 / 223 |
| 2 | 0.951 / 0.954 | 201 / 201 | 244 / 256 |
| 3 | 0.958 / 0.958 | 201 / 202 | 295 / 300 |
| 4 | 0.955 / **0.859** | 203 / 201 | 297 / 274 |
| 5, new only | 0.962 | 202 | 231 |

The 0.859 run was slow throughout (7.9 s to its first request, against 4.5). The host's load is the likely cause, and that was not proved.

**The guess that connecting caused the peaks was wrong**: they did not fall. In the last run's log, every window above 202 began in the second after the mock's first
request, with a gap of about 150 ms and then 57 arrivals in 100 ms. That points to the mock's cold JVM. Only counting a call until its reply would bound arrivals
strictly, and it costs the mean latency once a second: by calculation, 6% of the quota here. Not built.

## Authentication and the console

| Part | Verdict |
|---|---|
| Each route's scope and stream prefix; digests; ending sessions at a revocation; encrypted page tokens | No fault found |
| The console's escaping, content security policy and token storage | No fault found |
| The console's warning that a resubmission can duplicate | It vanished after a second finding of `outcome_unknown`. Fixed |

`PodEvidence` was split from the Kubernetes connector. The scan's start time, the sum of token generations and the reservation cap are each computed once.
A search for repeated blocks and unused methods found nothing else to change in these parts.

## What remains

This is the list as of release 0.1.0. `provider-replies.md` has the later fixes. A deleted Slack message leaves no trace, so that case remains.

- Kubernetes deletes pods by itself, at a preemption or a drain. One that is deleted while its create call is in doubt can run twice, or be reported as expired.
  A finalizer would hold the name, but something must then remove it.
- A pod that its node rejects, and a doubt that is withdrawn after half of `key_retention`, now block their lane until `doubt_timeout`. So does an abort at a full quota.
- A Slack message that is deleted, or a GitHub marker that is removed, before the lookup still causes a duplicate.
- Slack's workspace-wide and history limits are treated as limits of one channel. A token of the wrong workspace fails obligations with `channel_not_found`.
- A token with a stream prefix gets a 403 on the console's overview page.
