# A full lane table excluded lanes, doubts and resolutions

- **Found by** a review, and the simulation of a submission that was not released.
- **How it showed.** About 78 blocked accounts used every slot. A new leader left a doubt outside until its key window had passed. A resolution for an untracked lane skipped its wait for former leaders.
- **Cause.** Slots were never taken back, and doubts and resolutions had no priority.
- **Fix.** A lane takes the place of one whose stream, account and target hold more (`LaneShares`). Doubts may exceed the limit by an eighth, and a resolution's lane is always tracked.
- **Test.** `BacklogTest`, and the mutant `FULL_LANE_TABLE_SKIPS_THE_WAIT`. `OverflowQuotaTest` went with its class, and `queuesAnotherAccountHoweverManyLanesWaitForOne` now expects exact counts.
- **Cost.** An evicted lane loses its backoff. Speed was not measured.
