# A very large commit blocks its partition (open)

- **Found by:** the tester of the memory bounds (a model).
- **Test:** `EncodedStateTest.writesAtMostOneBatchOfBytesForEachCommand`, which is expected to fail.
- **How it shows:** One event that changes a million state keys, or many keys in a stream with a long name, delays the partition's other commands by seconds. Nothing is lost.
- **Cause:** A commit is one command. Every replica applies it in one task, and later entries follow it in the log.
- **Done so far:** A delivery [ends after 10,000 outputs](results-with-many-small-outputs-exhaust-node-heap.md), and [reads are paged](large-state-read-blocks-its-partition.md). Neither splits the changes of one event.
- **Rejected fixes, neither of them run:** Applying one entry over several tasks frees the thread, but not the entries behind it. A lower limit on an event's changes refuses what 0.2.0 accepted.
- **Left to try:** Commit the changes as one stored value, and merge it into the state's keys in later entries. The leader would have to check the state's limit beforehand. Deliveries, reads, rebuilds, pauses and removals would all have to wait for the merge. It was not attempted, because a mistake there corrupts state, while this bug only delays.
