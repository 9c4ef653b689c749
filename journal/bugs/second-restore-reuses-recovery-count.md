# Two restores of one backup had the same name

- **Script:** `recovery__second_restore_reuses_recovery_count`
- **Found by:** the recovery tester (a model)
- **How it showed:** An old cursor skipped 72 of 96 outcomes. A directory from between the restores made the two healthy nodes exit.
- **Cause:** A history was named by its recovery count.
- **Fix:** Each recovery has a random id, which cursors and statuses carry. Metadata of a diverged history is never adopted, and a node exits only if most of its metadata voters have diverged from it.
- **Rejected or failed:** A new rule of feature version 2 would miss every backup of an earlier release. So the leader adds the id to the command's `newest_metadata`, which all versions apply alike.
- **Test:** `RecoveryHistoryTest.refusesACursorAndADirectoryFromBetweenTwoRestoresOfOneBackup`, `RecoveryProposalsTest`.
- **Cost:** New metadata, status and cursor fields.
