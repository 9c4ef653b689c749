# A new client queues a large append behind an unavailable partition (open)

- **Script:** `clients__new_client_queues_large_append_behind_unavailable_partition`, expected to fail
- **Found by:** the second tester of the deploy fixes (a model).
- **How it shows:** 500 kB for a healthy partition wait 61 to 72 s, or fail. 0.2.0 does not have it.
- **Cause:** Until a success names the partition count, [the limit on uploads](burst-of-large-appends-fails-on-slow-link.md) has one queue, and a waiter keeps its place there.
- **Not tried:** reading the count from failures too, and computing a waiter's partition again at each wake-up. The limit stays, because without it every append of a burst fails on a slow link.
