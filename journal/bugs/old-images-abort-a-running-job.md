# Old images aborted a running job

- **Script.** `archive__old_images_abort_a_running_job`
- **Found by** the archive's tester (a model).
- **How it showed.** A stale timer on the images cancelled a job, and the abort left before the nodes exited.
- **Cause.** Only sends and prepare calls waited for the archive.
- **Fix.** A withdrawal records its entry (`Rule.ARCHIVED_ABORTS`). An abort waits for the upload of that entry and for a lease, unless the deadline has passed.
- **Not done, or wrong at first.** Lookups change nothing, and do not wait.
- **Test.** `ArchiveBarrierTest.abortWaitsForTheUploadOfItsWithdrawalUnlessThatIsADeadline`
- **Cost.** An abort takes one more upload, and waits during an outage of the store.
