# The deadlines of streams with long names exhausted a node's heap

- **Script:** `crashes__deadlines_of_long_streams_exhaust_node_heap`
- **Found by:** a model, by looking for the cause of [the waiting streams' bug](waiting-streams-with-long-names-exhaust-node-heap.md) elsewhere.
- **How it showed:** A node of 256 MiB exited when a rescan read the deadlines of 270,000 obligations in 30 streams with names of 1,000 bytes.
- **Cause:** `DeadlineQueue` bounded the number of deadlines, and each one from a rescan has its own copy of the name.
- **Fix:** A deadline counts once more for every 64 characters of the name.
- **Test:** `DeadlineQueueTest`.
- **Cost:** Fewer such deadlines fit, so more of a mass expiry waits for the next rescan. Not measured.
