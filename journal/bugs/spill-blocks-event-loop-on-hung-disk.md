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

## What remains

A tester saw an event loop blocked for 6 to 12 s. With three nodes of 256 MiB, hung syncs on one and 24 appends that spill, its longest delay of `/health/live` was 5.1 s, and it was ready again afterwards.
That is the 5 s after which a disk counts as hung. Polling every 20 ms instead of each second gave 5.0 s, and was dropped. A lower threshold was not tried: on a disk that is merely slow, the entry would be stopped at every try.
Only the node with the hung disk is affected, which is sick and loses its leaders anyway.
