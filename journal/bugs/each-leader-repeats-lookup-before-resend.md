# Each leader repeated the lookup before a resend

- **Found by** the simulation of a submission that was not released.
- **How it showed.** With short terms, the key window closed before any resend.
- **Cause.** Only its own lookup counted for a leader.
- **Fix.** A committed `absent` for the last attempt counts too.
- **Test.** `DoubtProgressTest.resendsAfterTheLookupOfAnEarlierLeader`.
- **Cost.** None.
