# A read of a state that was being merged delayed other large reads

- **Found by** a tester of the resource bounds (a model), by reading. It has no script, and no release had it.
- **How it showed:** In a test, a large page of another stream waited for the whole [merge of a large commit](large-commit-blocks-its-partition.md).
- **Cause:** The read waited for the merge while it held its share of the node's limit for large reads, and the first position in the leader's queue of them.
- **Fix:** A node that sees unmerged changes in the checkpoint first waits for the merge, by a request that is in neither queue.
- **Limit:** A read still waits in the queues if a further large commit arrives after that. It then pauses the stream's processor, which keeps it from starving.
- **Tests:** `PageReaderTest` and `ChunkedCommitTest.waitForAMerge*`. It was not tried on real processes.
- **Cost:** A field of `GetStreamRequest`. A read of a stream with one large commit after another can wait for two merges instead of one. Not measured.
