# With a large requestTimeout, a burst of uploads got no extension

- **Found by:** a tester (a model), by reading. No release had the extension.
- **How it showed:** With a `requestTimeout` of half of `retryTimeout`, a burst was repeated after one timeout. So raising it from 10 s to 30 s gave a burst less time.
- **Cause:** The extension [ended two timeouts before `retryTimeout`](burst-of-appends-is-never-retried-after-connections-stall.md), although a repeat only has to start by then.
- **Fix:** The reserve for the repeat is at most a quarter of `retryTimeout`. The defaults behave as before. From three quarters of `retryTimeout`, the timeout itself is as long as an extended one.
- **Test:** `UploadExtensionTest` checks the bound without a clock, and was seen to fail with the old one. In one run against a silent mock, with timeouts of 8 s and 16 s, 12 MB were first repeated after 8.2 s before the fix and after 11.6 s with it.
- **Cost:** With a `requestTimeout` of over a quarter of `retryTimeout`, stalled uploads are repeated later.
