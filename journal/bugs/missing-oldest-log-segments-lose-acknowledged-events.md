# Missing oldest log segments went unnoticed

- **Script:** `replication__missing_oldest_log_segments_lose_acknowledged_events`. **Found by** the replication tester (a model).
- **Symptom:** a node without its oldest segments, or without an idle partition's snapshot, proved its disk current and elected a lagging node. Acknowledged events vanished.
- **Cause:** each segment repeated a group's state, but nothing said how far its log had come. An idle group was empty and still intact.
- **Fix:** the state record at the start of a segment has the group's last index. Recovery continues the log behind it, so the existing check for a gap between snapshot and log finds both losses. Later overwrites, resets and deletions lower it by being replayed. A valid snapshot is kept. `listDirectory` no longer takes a failed `stat` for an empty directory.
- **Test:** `DiskTrustTest.replicaWithoutItsOldestSegmentsHasNoProof`, `ReplicaStorageTest.missingSnapshotOfAnIdleGroupIsDamage`, `LogStoreTest.groupContinuesBehindTheEntriesOfMissingOldestSegments`.
- **Cost:** none in size: the record's unused index field is used, and c278b74 ignores it. Segments of c278b74 have no such index, so the check starts with the first start of this release.
