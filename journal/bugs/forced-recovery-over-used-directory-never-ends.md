# A forced recovery over a used directory never ended

- **Script:** `restore__forced_recovery_over_used_directory_never_ends`. **Found by** the tester of the restore fixes (a model).
- **Symptom:** a backup was copied over a directory that had had a restore, and started with `--force-recovery`. The node waited for the lost nodes for good.
- **Cause:** the recovery took its count from the backup's metadata. The directory's leftover files already had that count, so the node took the earlier restore for its own recovery.
- **Fix:** a forced recovery exceeds every survivor's `UsedRecoveryCounts`, as a restore does. Skipped counts are booked as restores, so that no survivor seems to have missed a forced recovery.
- **Test:** `UsedDirectoryTest`.
- **Cost:** `recovery_count` can skip numbers.
