# The merge of one large commit delayed other streams

- **Script:** `bounds__merge_on_slow_disk_delays_other_streams`. **Found by** a tester of the resource bounds (a model). No release had it.
- **How it showed:** With 40 ms for each sync, a commit of 12,000 keys, its state read and the next event waited 31 s behind the merge of a million keys.
- **Cause:** [`StateMerger`](large-commit-blocks-its-partition.md) merges one chunk for each round trip, and finished the first host before it began the next.
- **Fix:** Hosts merge in round-robin order, one chunk each.
- **Limits:** The large commit's own stream still waits one round trip for each 2,048 keys.
- **Test:** `ChunkedCommitTest.smallMergeDoesNotWaitForTheEndOfALargeOne`.
- **Cost:** Concurrent merges of equal size all end when the last one did before.
