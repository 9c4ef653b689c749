# Every append of a burst failed on a slow link

- **Script:** `clients__burst_of_large_appends_fails_on_slow_link`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** All 250 appends of 200 kB failed at 2.5 MB/s, as on 0.2.0.
- **Cause:** [Limiting only repeats](unavailable-partition-delays-large-appends-to-others.md) let all first attempts time out. The kernel kept sending the abandoned bodies, so the repeats timed out too.
- **Fix:** `UploadLimiter` limits all large attempts to 2 MiB, and lets each partition have one beyond that. An append's response names the partition count, so that this also works without discovery.
- **Test:** `ClientFailureTest.limitsTheBytesOfLargeAppendsInFlight`, which I had wrongly removed, and which failed without the fix.
- **Cost:** One header in each append's response.
