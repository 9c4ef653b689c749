# Provider replies that no system can tell apart

Earlier reviews (by models) listed these three. In each, two histories give the same replies to every request, so one outcome has to serve both.
docs/guarantees.md states each assumption. A second reader (a model) objected that `outcome_unknown` is true in both histories of the first two, so they are bugs, and not impossible to fix.

## A deleted Slack message is posted again

A post gets no answer. In one history Slack dropped it. In the other Slack posted it, and somebody deleted it before the lookup. Slack's page on `message_deleted` says:
"The original message will no longer return in history calls". So the first history needs a resend, the second forbids it, and every request gets the same reply in both. Never resending would turn each lost post into `outcome_unknown`.
Only the Events API reports the deletion. It needs an inbound endpoint, and a missing event proves nothing.

**Fixed** by [never resending by default](deleted-slack-message-is-posted-again.md).

One case does leave a trace, and is fixed: a deleted message with replies becomes a tombstone, which now keeps the doubt. A row of `VendorConnectorsTest.readsResponse` shows it.
The subtype `tombstone` is from the changelog of slack-cleaner, not from Slack's reference.

## A bare 202 is `fulfilled`

A provider without a lookup answers 202, and replays that under the key. It finishes the work in one history and drops it in the other. The outcome says that the provider
observed the request exactly once, which is true in both. The only other true outcome is `outcome_unknown` for every request to such a receiver, each after a day of a blocked lane.
A provider that would replay its final answer could be asked again, but nothing in its contract says so. Asking for any fixed time would not help either, since the work can be dropped just after it. It has to answer `"state":"pending"`.

**A fix was built, and undone.** It made every 202 without a final `state` pending, unless the new setting `accepted_is_applied: true` kept the old rule.
`HttpConnectorTest.takesNoBareAcceptanceForAFinishedEffect` then passed, and the row `SEND, 202, , APPLIED` of `readsTheDocumentedResponses` failed. A real node ran three obligations in one lane of each mock provider, for 30 s:

| Provider | 0.2.0 | With the fix |
|---|---|---|
| Has keys, answers 202, and replays `declined` after 1 s | 3 `fulfilled`, wrongly | 3 `declined`, after 15 sends |
| Has keys, and always answers 202, like a webhook receiver | 3 `fulfilled`, after 3 sends | No outcome. The first was sent 10 times, and the others never |
| Has no keys, and always answers 202 | 3 `fulfilled` | 3 `outcome_unknown` |
| Has keys, always answers 202, and has the setting | `providers apply` refuses the key | 3 `fulfilled`, after 3 sends |

So a fix is possible, and only the first provider gains from it. The next two follow the manual of 0.2.0, and would stop working until they got the setting, which 0.2.0 does not accept ahead of the upgrade.
With the setting they have this bug again, and without it no success is ever recorded, so they gain nothing either way. The first provider gets its true outcome today by answering `"state":"pending"`.
The opposite default would break nobody, but would leave the bug as it is, and was not built. The test is still expected to fail.

The cases that can be told apart are fixed: a 202 is pending if the contract has `abort`, and unknown if it has a `state` that is no known success.
`HttpConnectorTest.asksAProviderThatCanTellInsteadOfGuessing` shows the first.

## A refund that fails late stays `fulfilled`

Stripe reports `succeeded`, and the bank may return the money later. Until then the two histories are the same, and no source that we read bounds the delay. Waiting would block the lane
for every refund, and an outcome cannot change once processors have acted on it. Stripe did observe the refund once, so the reversal is a new event, like a disputed charge.
A refund that fails while it is `pending` was already `declined`.
