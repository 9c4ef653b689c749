# `cancel-obligations` ignored withheld work

- **Script.** `recovery__cancel_obligations_ignores_withheld_work_of_bad_version`
- **Found by** the operator's tester (a model).
- **How it showed.** A bad version's withheld charge was neither cancelled nor reported, and `resubmit --all` sent it.
- **Cause.** Only open obligations could be cancelled.
- **Fix.** Both cancel commands mark a listed obligation as withdrawn. It stays listed.
- **Test.** `RestoreDecisionTest.bulkCancelWithdrawsWithheldWorkButLeavesItListed`
- **Cost.** After a lossy recovery, a bulk cancel takes one more page for each partition.
