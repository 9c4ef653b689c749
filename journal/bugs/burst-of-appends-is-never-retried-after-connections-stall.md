# Appends with over 6 MiB in flight were never repeated if their connections stalled

- **Script:** `clients__burst_of_appends_is_never_retried_after_connections_stall`
- **Found by:** a tester of the client's fixes (a model). It was a regression of [the slower timeout](burst-of-small-appends-fails-on-slow-link.md).
- **How it showed:** 12 of 40 appends failed, although new connections worked.
- **Cause:** The first attempt was extended up to `retryTimeout`, after which no attempt starts. I had foreseen the delay, and missed that it can take the whole time.
- **Fix:** The extension ends two timeouts before `retryTimeout`.
- **Test:** `ClientFailureTest.repeatsUploadsThatStallTogether`, which failed without the fix.
- **Cost:** With the defaults, such appends are repeated after up to 50 s, against 10 s in 0.2.0.
