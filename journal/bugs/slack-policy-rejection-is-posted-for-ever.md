# A post that Slack's policy rejects was repeated for ever

- **Script.** `connectors__slack_policy_rejection_is_posted_for_ever`
- **Found by** the connectors tester (a model).
- **How it showed.** 24 posts in 70 s, and no outcome.
- **Cause.** The error was not listed, so each lookup proved absence and the cycle began again.
- **Fix.** Seven more of Slack's errors are refusals. For any provider, a proof of absence fails the obligation as `invalid` once its sends have got errors and had no effect for `refusal_timeout`, if other work of the account succeeded during the last two cycles.
- **Not done, or wrong at first.** The time is the leader's own, so a change of leader starts it again. A timeout counted at first, although it says nothing about the payload. Without other work, the cycle looks like an outage and goes on.
- **Test.** `VendorConnectorsTest.readsResponse`, `StateReplyTest.sendsThatNeverTakeEffectEndOnlyWhileOtherWorkSucceeds`
- **Cost.** One field, from feature version 4.
