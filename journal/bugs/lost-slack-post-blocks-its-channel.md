# During the upgrade, a lost Slack post blocks its lane (open)

- **Script:** `upgrade__lost_slack_post_blocks_its_channel`, which is not kept because a Java test shows it. **Found by** a tester of the effects' fixes (a model). It is a cost of [not posting a deleted message again](deleted-slack-message-is-posted-again.md).
- **How it shows:** With one node of 0.2.0 left, 11 of 12 lanes with a lost post were still in doubt after 40 s. They move on at feature version 2, after `doubt_timeout`, or when an operator resolves them.
- **Cause:** A replica of 0.2.0 ends this doubt only by `absent`, after `doubt_timeout`, or for an operator. A leader that ended it otherwise would make the replicas differ.
- **Rejected, not built:** Reading the reply as `absent` until then posts deleted messages again, which is worse than the wait. A resolution by the leader would record an operator's action that nobody took.
- **Test:** `UntraceableLookupTest.endsTheDoubtDuringTheUpgrade`, which is expected to fail.
