# Large appends to a partition without a quorum delayed those to other partitions

- **Script:** `clients__unavailable_partition_delays_large_appends_to_others`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** An append to a healthy partition took 24 s. No release had it.
- **Cause:** The [limit on uploads](cli-never-finishes-on-slow-link.md) applied to first attempts too, and the failing ones held it.
- **Fix:** `UploadLimiter` queues only the repeats of requests that timed out, 1 MiB at a time. A node's 503 is no timeout.
- **Test:** `ClientFailureTest.sendsALargeAppendBesideUnansweredOnes`, and `repeatsLargeAppendsOneByOneAfterATimeout`, which replaces `limitsTheBytesOfLargeAppendsInFlight`, seen to fail without the fix.
- **Cost:** On a slow link, every first attempt can time out once. A fast link has no limit any more.
