# Starting a backup made with hard links erased the log of another

- **Script:** `restore__hard_link_backup_damages_another`. **Found by** a tester (a model), from reading.
- **How it showed:** One node was copied twice with `cp -al`, with 32 events in between. After the first backup had been started, the second became ready with none of them.
- **Cause:** The first backup shared `raft/wal/spare` with the node, which made that file a segment, and the second backup shared that segment. A start fills its `spare` with zeros. The directory that a restore moves away was exposed in the same way.
- **Fix:** A start unlinks `spare`, and its sibling `new`, if the file has another link. The spare files of `marker` and `metadata` already had that check.
- **Test:** `FullDiskStartTest.logWritesNoUnusedSegmentThatABackupShares`.
- **Cost:** On a full disk, a start whose spare segment is shared waits for space.
