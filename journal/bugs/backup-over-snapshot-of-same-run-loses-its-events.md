# A backup over an older snapshot of the same run was set aside

- **Script:** `restore__backup_over_snapshot_of_same_run_loses_its_events`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** A compacted backup was copied over a directory that had been restored from an older snapshot of the same run. The node became ready with the older events only. Never released.
- **Cause:** [The check for leftovers](newer-backup-over-older-directory-loses-its-events.md) was skipped if any replayed segment was of the marker's run.
- **Fix:** The node refuses to start, and moves nothing, whenever a segment of the marker's run does not continue the replayed log.
- **Test:** `LogStoreTest.compactedCopyOverEarlierSegmentsRefusesToStartAndMovesNothing`, with `isOfSameRun`.
- **Cost:** Also refused, because they look the same: an older snapshot over a later directory of the same run, and a copy with a missing or cut segment before later ones of its last run, such as a non-atomic copy of a running node.
