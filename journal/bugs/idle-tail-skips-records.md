# A tail that had returned nothing skipped records after a restore

- **Script:** `restore__idle_tail_skips_records`
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** A tail that was opened at offset 6 of an idle stream never returned three events that were acknowledged after the restore, and got no 409.
- **Cause:** A reconnection compared only a record that the tail had returned.
- **Fix:** A tail reads the record before its first offset when it connects, and compares that one until it has returned another. A tail that starts beyond the end has no such record.
- **Test:** `RecoveryHistoryTest.readersGetAConflictIfTheStreamHasGrownBack`.
- **Cost:** One more request for a tail that does not start at offset 0; not measured.
