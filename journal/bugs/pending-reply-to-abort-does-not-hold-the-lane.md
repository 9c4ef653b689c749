# A `pending` reply to a repeated abort did not hold the lane

- **Script:** `core__pending_reply_to_abort_does_not_hold_the_lane`. **Found by** a tester of the effects' fixes (a model), as a gap of [an earlier fix](pending-job-without-lookup-is-overtaken-at-its-lapse.md). No release has it.
- **How it showed:** With `abort` and no lookup, a job that could not be stopped ended as `outcome_unknown` 0.4 s after its last `pending`, and the lane's next effect overtook it.
- **Cause:** The wait counts from the last listed `pending`, and a repeated reply was not committed. The `http` connector also read it as unknown, which only the script showed, after the first half of the fix.
- **Fix:** Each `pending` reply to an abort is committed, unless the obligation is accepted, and `http` reads it as pending if the contract has no lookup.
- **Test:** `PendingWithoutLookupTest.blocksTheLaneWhileAbortsAreAnsweredWithPending` and `HttpConnectorTest.readsAPendingReplyToAnAbortIfNoLookupCanReportIt`.
- **Cost:** One write for each such abort. The lane waits for as long as the provider answers `pending`, as with a lookup.
