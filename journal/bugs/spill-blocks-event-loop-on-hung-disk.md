# A spill blocked its event loop on a hung or full disk

- **Found by** a model that read the source. Shown in a unit test, not on real processes. A regression of the spilling of large entries.
- **Symptom:** the loop's other partitions and connections waited until the disk returned.
- **Cause:** an entry cannot be suspended, so a spill waits for the database's writer, which waited for the disk.
- **Fix:** each second, the wait checks whether the writer lacks space or a log write has hung for 5 s. The store then stops, and the replica is reopened as after a full disk. The undo log removes the entry's part.
  A slow disk or a write stall of RocksDB ends no wait, because the entry might then never finish. A read of a table file still blocks if the disk does not answer reads.
- **Sibling:** if that wait threw inside a flush, `StateMachine` kept its earlier flushed index. Its next changes then claimed a base that they did not start from, and a follower
  that had missed the flush would have diverged. A failed write could cause that before this fix. The index now advances first.
- **Tests:** `RocksStoreTest.spillStopsTheStoreInsteadOfWaitingForAHungDisk` and `LargeEntryTest.sendsNoIncompleteChangesAfterAFlushThatFailed`.
- **Cost:** such an entry is applied again. Not measured.
