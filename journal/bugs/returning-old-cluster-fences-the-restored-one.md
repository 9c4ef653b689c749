# A returning old cluster fenced the restored one

- **Script.** `archive__returning_old_cluster_fences_the_restored_one`
- **Found by** the archive's tester (a model).
- **How it showed.** An old cluster with an unfinished `archive enable` started its history after a restore. The restored cluster exited, and its event was gone from the archive.
- **Cause.** Only the request checked for a foreign restore, and the history was created later.
- **Fix.** `startHistory` checks the history that it is about to fence. It refuses a restore that is later than the cluster's own last recovery, and `archive status` names the remedy.
- **Not done, or wrong at first.** The old cluster keeps running without its archive, as after any disable. The two recoveries are ordered by their times, as diverged ones are.
- **Test.** `ArchiveRestoreTest.startsNoHistoryThatWouldFenceALaterRestore`
- **Cost.** None.
