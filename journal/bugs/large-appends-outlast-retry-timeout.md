# Large appends failed long after their retry timeout

- **Script:** `clients__large_appends_outlast_retry_timeout`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** With a paused node and a `retryTimeout` of 5 s, `close()` returned after 72 s. No release had it.
- **Cause:** The [limit on uploads](cli-never-finishes-on-slow-link.md) applied to first attempts too, and each append's timeout began when its turn came.
- **Fix:** The wait extends the retry timeout only up to the last upload of its partition that succeeded during it.
- **Test:** `ClientFailureTest.countsTheWaitForFailingUploadsAgainstTheRetryTimeout`, seen to fail without the fix.
- **Cost:** none known.
