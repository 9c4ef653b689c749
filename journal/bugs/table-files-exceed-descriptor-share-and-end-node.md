# Table files exceeded their share of the descriptors

- **Script:** `core__table_files_exceed_descriptor_share_and_end_node`. **Found by** the core tester (a model).
- **Symptom:** with `ulimit -n 1024` and 40 partitions, a node exited with "Too many open files" after a minute of light load.
- **Cause:** each database got at least RocksDB's minimum of 20, each of the table cache's 64 shards was rounded up, and 8 other descriptors of each database were not counted. EMFILE was fatal.
- **Fix:** the share counts those 8, a small cache has one shard, and a limit below RocksDB's minimum is set after the open, down to two tables. Without a descriptor, writes wait as on a full disk, and a replica whose read fails is reopened. It never counts as damage.
- **Test:** `RocksStoreTest.keepsNoMoreDescriptorsThanItsShare` and `lackOfDescriptorsIsNeitherDamageNorFatal`.
- **Cost:** with few descriptors, table files are reopened more often. Not measured.
