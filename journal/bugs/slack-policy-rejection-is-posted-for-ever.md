# A post that Slack's policy rejects was repeated for ever

- **Script.** `connectors__slack_policy_rejection_is_posted_for_ever`
- **Found by** the connectors tester (a model).
- **How it showed.** 24 posts in 70 s, and no outcome.
- **Cause.** The error was not listed, so each lookup proved absence and the cycle began again.
- **Fix.** Seven more of Slack's errors are refusals.
- **Not done, or wrong at first.** The cycle itself has no bound. A payload that always gets a 500 is retried until its TTL, as during an outage.
- **Test.** `VendorConnectorsTest.readsResponse`
- **Cost.** None.
