# Large appends to a partition without a quorum delayed those to other partitions

- **Script:** `clients__unavailable_partition_delays_large_appends_to_others`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** An append to a healthy partition took 24 s. No release had it.
- **Cause:** The [limit on uploads](cli-never-finishes-on-slow-link.md) applied to first attempts too, and the failing ones held it.
- **Fix:** Each partition can have one upload beyond the limit. My first fix limited only repeats, and [failed on a slow link](burst-of-large-appends-fails-on-slow-link.md).
- **Test:** `ClientFailureTest.sendsALargeAppendBesideUnansweredOnesOfOtherPartitions`. Its earlier form, without a partition count, was seen to fail.
- **Cost:** A slow link carries one large body of each partition at once.
