# A compacted backup over a directory with lower segment numbers was set aside

- **Script:** `restore__newer_backup_over_older_directory_loses_its_events`. **Found by** the tester of the restore fixes (a model).
- **How it showed:** The node became ready with the data of the directory that the backup had been copied over.
- **Cause:** The replay accepts the lowest segment, and took all behind the first gap for leftovers. Here the leftovers came first.
- **Fix:** If only the supposed leftovers have a segment of the marker's run, the node refuses to start and moves nothing.
- **What remains:** A marker of 0.2.0 names no run, so such a backup needs an empty directory, as the manual says.
- **Test:** `LogStoreTest.compactedCopyOverEarlierSegmentsRefusesToStartAndMovesNothing`.
- **Cost:** The operator copies the backup again.
