# Without a lookup, the next obligation overtook a pending job

- **Script:** `core__pending_job_without_lookup_is_overtaken_at_its_lapse`. **Found by** the core's tester (a model). 0.2.0 has it without keys. With keys it was a regression, never released.
- **How it showed:** Under `request_lifetime` without a lookup or an abort, a job that had answered `pending` ended as `outcome_unknown` at its lapse, and the lane's next effect came first.
- **Cause:** Only an accepted obligation counted `doubt_timeout` from its last `pending`, as the guarantees assume.
- **Fix:** The leader gives up no doubt whose [last `pending` reply](pending-job-without-lookup-is-resolved-as-expired.md) is newer than `doubt_timeout`. That also covers keys alone, where the time ran from the first attempt. The state machine's rule for giving up is unchanged.
- **Test:** `PendingWithoutLookupTest.blocksTheLaneForTheDoubtTimeoutAfterTheLastPendingReply`.
- **Cost:** Each such job that no resend reports as finished blocks its lane for `doubt_timeout`, or until an operator resolves it.
