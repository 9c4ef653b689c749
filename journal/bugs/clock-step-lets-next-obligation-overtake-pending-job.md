# A clock step let the next obligation overtake a pending job

- **Script:** `core__clock_step_lets_next_obligation_overtake_pending_job`. **Found by** the clients' tester (a model). 0.2.0 overtakes such a job without keys, even without a step.
- **How it showed:** Without a lookup, a forward step of the wall clock by `doubt_timeout` ended a job as `outcome_unknown` 2 s after its `pending` reply, and the lane's next effect was sent. The guarantees allow the job 10 minutes.
- **Cause:** The [wait after the last `pending` reply](pending-job-without-lookup-is-overtaken-at-its-lapse.md) read only the wall clock. A final doubt, and one under a contract without evidence, needed no monotonic watch. Other doubts counted it from their first attempt, which protected only a job's first 10 minutes.
- **Fix:** A doubt with a `pending` reply always needs the watch. From feature version 2, each such reply restarts it, and its time identifies the watch, so a late `RecordProgress` of the previous watch is ignored.
- **Rejected:** A timer in the leader's memory would never end if terms are shorter than 10 minutes. Moving `doubt_started_at_ms` would also move the start of the evidence's retention.
- **Limit:** A reply whose log time is not later than the previous start of the watch, as after a backward step, may not restart it.
- **Tests:** `PendingWithoutLookupTest.blocksTheLaneAfterAClockStepAndEndsTheDoubtInShortTerms` and `restartsTheDoubtWatchAtEachPendingReply`. The simulation was not extended.
- **Cost:** Such a doubt writes its progress for up to 10 minutes after its last `pending` reply, every 30 s under a stable leader. No new field. Speed was not measured.
