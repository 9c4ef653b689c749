# A deleted Slack message was posted again

- **Script:** `connectors__deleted_slack_message_is_posted_again`. **Found by** a review of the connectors (a model). 0.1.0 and 0.2.0 have it.
- **How it showed:** Slack posts a message but answers 500, and somebody deletes it before the lookup. It was posted again, or recorded as `expired` if it was withdrawn.
- **Cause:** The connector read a history without the key as `absent`. [A lost post and a deleted one get the same replies](indistinguishable-provider-replies.md#a-deleted-slack-message-is-posted-again).
- **Fix:** Such a history is `untraceable`, unless the operator states `messages_never_deleted: true`. The connector decides this at each lookup, so it covers stored configurations and open doubts without a migration.
  Without keys, `untraceable` used to keep the doubt open for `doubt_timeout`. It now ends it as `outcome_unknown` if the lookup began after every open attempt had lapsed, so the lane waits as long as before and its order holds.
  The leader adds those attempts to the evidence only from feature version 2, so no earlier entry changes its result.
- **Earlier attempt, removed:** a contract without `lookup_lag` never resent. It left the default unsafe, and also gave up the lookup that finds a posted message. `lookup_lag` is required again, as in 0.2.0, which settles the lead that 0.2.0 refuses a contract without it.
- **Siblings, by reading:** Users cannot delete a GitHub pull request, or a live Stripe PaymentIntent or refund. A pod has a finalizer. An `http` provider promises its lookup's retention in its contract.
- **Tests:** `VendorConnectorsTest.slackProvesAbsenceOnlyIfMessagesAreNeverDeleted` and `UntraceableLookupTest`. The test of the removed contract is gone.
  The Slack mock never deletes, so its configuration and the other connector tests have the setting, and still require the resend.
- **Adapted scripts:** The first two were run on 0.2.0, and fail there.
  - This one also checks the outcome, and its control now keeps the message.
  - `connectors__slack_doubt_is_blocked_by_unrelated_messages` expected a resend after an empty lookup under the default configuration, which is the history of this bug, so no build can pass both originals. It now expects `outcome_unknown` by default, and its old results with the setting.
  - `connectors__restore_repeats_slack_message_caused_by_outcome` also checks that the lookup reads back to the message, since a short scan no longer causes a second post.
- **Upgrade trial:** Three nodes of 0.2.0 with an open doubt were killed and upgraded one by one. The doubt ended as `outcome_unknown` after one post. A provider with the setting, applied through the first upgraded node, fulfilled 12 of 12 posts in the mixed cluster.
- **Cost:** By default, each post that is really lost needs an operator or a processor that handles `outcome_unknown`. That includes one whose node is killed between the attempt's commit and the write, and after a restore each restored post that was never sent.
  0.2.0 refuses the new key in a configuration file, and its nodes resend until they are upgraded. At an upgraded leader, [the lane waits for the end of the upgrade](lost-slack-post-blocks-its-channel.md). Speed was not measured.
