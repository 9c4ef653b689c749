# A new client queued a large append behind an unavailable partition

- **Script:** `clients__new_client_queues_large_append_behind_unavailable_partition`
- **Found by:** the second tester of the deploy fixes (a model).
- **How it showed:** 500 kB for a healthy partition waited 61 to 72 s, or failed. 0.2.0 does not have it.
- **Cause:** Until a success named the partition count, [the limit on uploads](burst-of-large-appends-fails-on-slow-link.md) had one queue, and a waiter kept its position there.
- **Fix:** An upload that has to wait without knowing its partition makes the client ask `/v1/cluster/leaders` for the count, also without discovery. Waiting and running uploads find their partitions once it is known.
- **Rejected:** Reading the count from failures. A node holds an append to a partition without a quorum for seconds before it fails.
- **Failed attempt:** I first moved only the waiters. Their partitions then looked idle, and `limitsTheBytesOfLargeAppendsInFlight` found one upload too many.
- **Test:** `ClientFailureTest.sendsALargeAppendBesideUnansweredOnesOfOtherPartitions`. Its case of a new client timed out without the fix, and both cases do with one queue for all partitions.
- **Cost:** One small request. The script's append takes about 100 ms.
