# A cancelled job was not aborted at its deadline

- **Script.** `histories__cancelled_job_is_not_aborted_at_its_deadline`
- **Found by** the tester of these fixes (a model).
- **How it showed.** During an outage of the store, a cancelled job ran past its deadline.
- **Cause.** The fix of [the old images](old-images-abort-a-running-job.md) exempted only a withdrawal whose cause was the deadline.
- **Fix.** Any abort stops waiting once the deadline has passed.
- **Test.** `ArchiveBarrierTest.abortOfCancelledWorkWaitsForTheArchiveOnlyUntilItsDeadline`
- **Cost.** None.
