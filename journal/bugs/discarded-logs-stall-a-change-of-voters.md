# Two discarded logs stalled a change of voters

- **Found by** `bin/simulate consensus 0 100000` on `4f08c395`: seeds 35538, 76122, 77629 and 90334. Never released.
- **Symptom:** two replicas discarded their logs during a change of voters. The group asked for a forced recovery, although a voter had the entries. Nothing was lost.
- **Cause:** `DiskVerdict` counts the lost disks of the old and the new voters separately, and looked for a log that covers a discarded one only within the same set.
  That restriction came from [the fix for learners](discarded-logs-wait-for-a-learner.md), but a voter of either set can be elected.
- **Fix:** the log of a voter of either set counts. Safety does not depend on the set: the covering log is in the reports, so the verdict's log floor is at least as new, and the replica votes for no older log.
- **Test:** `DiskVerdictTest.voterOfEitherSetCoversDiscardedLogsDuringAChangeOfVoters`, which failed before the fix. The four seeds pass.
- **Cost:** none.
