# Proofs for the vendors' further operations

A trial application needed a proxy service to reply in a Slack thread, comment on a pull request, request a reviewer or delete a pod.
The requests are easy. The question for each was what proves its effect after a timeout. No live service was called.

## Sources

| Fact | Source |
|---|---|
| `conversations.history` returns only parents. `conversations.replies` takes `ts`, `cursor` and `include_all_metadata`, and its `ts` may be a reply's | `@slack/web-api` 8.2.0, and copies of the method's reference in hex.pm's `slack_kit` and `xlack` |
| A reply whose parent was deleted is posted to the channel, and the response then has no `thread_ts` | A user's report, slack-go/slack issue 1571 |
| A `thread_ts` sent as a number gets `ok`, and no message appears | A user's report, slackapi/python-slack-sdk issue 840 |
| Without `verbatim`, a `mrkdwn` object turns plain words into mentions | `@slack/types` 3.2.0 |
| Issue comments are listed by ascending id. A reviewer leaves the requested list by reviewing. A `review_requested` event has a reviewer or team and a time, and a request has only names | `@octokit/openapi` 23.0.2 |
| A deletion with another uid gets 409 `Conflict`, in two wordings. The API server has an `Audit-ID` header | Copies of the Kubernetes source |
| Stripe cancels an intent after "a variable upper limit" of confirmations | The comment on `Confirm` in Stripe's SDKs. One project reports ten on a test account |

Unconfirmed: Slack's error names for blocks and locked threads, and GitHub's messages for a bad reviewer, come from other projects' code, and the message for a locked issue from no opened source.
An older copy of Slack's reference says that bot tokens cannot read replies in channels. If so, the lookup is misconfigured and the doubt stays.
That a reply's `ts` lists only that reply is an assumption of the mock. The lookup is also right if it lists the whole thread.

## Slack

The first plan was a `thread_ts` field on the plain post. Release 0.3.0 dropped that field, and looks only in the channel. During an upgrade, its node
would miss a newer node's reply and post it again. So a reply is an operation, which only a newer worker can record, and workers are upgraded after the nodes.

The second plan was to read only the thread. The report above refutes that, so the lookup reads the thread and then the channel. The thread is read whole:
it comes oldest first, and skipping by time would put a clock into the proof. A long thread costs one call for each page.
[That cost proved too high](final-trials.md#vendor-operations-time), so the lookup now skips.

Passing blocks through would let any interpolated text mention a channel. Escaping `mrkdwn` costs its `<url|label>` links. `rich_text` has elements for both, which no string can forge.

## GitHub

A comment can be deleted or edited. The pull request lookup copes with edits because the branch identifies it, and a comment has nothing like that.
Treating each keyless comment from the time of the send as a candidate would block most proofs on a busy pull request, and still miss deletions. So absence needs `comments_never_changed`.

A review request has no key. Options:

| Proof of the effect | Verdict |
|---|---|
| A `review_requested` event from the time of the send | Wrong. The range is 5 s to an hour wide, so the first request would pass for a lost second one after a review |
| The same, with the token's login declared | Wrong in the same case, since both requests have that login |
| Every reviewer is requested now | Chosen. It does not show whose request it was, but a repeat would add nobody. The manual defines the effect that way |

Events prove only absence. If one may be ours while a reviewer is missing from the list, the outcome is `outcome_unknown`.

## Deleting a pod

A provider's operations share its contract, and that of `kubernetes` has `abort`. Nothing bars a `DELETE` in flight. Options:

| Option | Verdict |
|---|---|
| The abort deletes the pod too | A cancel would cause the effect, and the conformance suite's `abort_before_send` would fail |
| A conditional patch marks the pod, and the lookup deletes it | It can be barred, but a lookup would have an effect |
| A connector of its own, as for Stripe's refunds | Chosen. The lanes differ, but a deletion needs the uid from the creation's outcome, so it follows it anyway |

`NotFound` counts as the effect. Another namespace answers the same, so the payload has to name the provider's. A `url` of the wrong cluster is not detected.

## Confirming a charge again

A key changed every 15 s, which allowed 5,760 confirmations in a day. A connector sees no attempt count, only the obligation's age.
Doubling without a bound would leave a charge that is scheduled a month ahead with one key, so one 500 would fail it. With a bound of 64 minutes there are 9 keys in the first hour and 31 in a day.
The cost: after a 500 or a corrected refusal, an old obligation waits up to 64 minutes for its next key. Stripe can still cancel an intent, and the outcome then says so.
