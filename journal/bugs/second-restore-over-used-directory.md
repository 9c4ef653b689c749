# A partition could ignore a second restore

- **Found by:** a model that read the source
- **How it showed:** A backup that was copied over a restored directory got the recovery count that this directory already had.
- **Cause:** `cp -a` leaves later snapshots in place. `ConfigurationApplier.isNewer` would take the restore for a stale configuration of such a snapshot's history, and skip the pause and the doubts.
- **Fix:** A directory keeps an empty file for each count, which such a copy leaves in place too, and a restore exceeds them all.
- **Test:** `RecoveryHistoryTest.secondRestoreOverAUsedDirectoryGetsAnUnusedCount`.
- **Cost:** `recovery_count` can skip numbers.
