# An unreadable small file prevented every start

- **Script:** `replication__unreadable_small_file_prevents_every_start`. **Found by** the replication tester (a model).
- **Symptom:** EIO on `marker`, a manifest or `node.properties` ended each start, partly without a path.
- **Cause:** only a wrong checksum counted as damage.
- **Fix:** a failed read of an opened file is logged with its path, and counts like a wrong checksum. A failed open does not. An unreadable `damage-id` becomes a new id.
- **Test:** `LogStoreTest.unreadableSmallFileCountsAsDamaged`, `DataDirectoryTest.repairsAnUnreadableIdentityFile`, `ReplicaStorageTest`.
- **Cost:** none.
