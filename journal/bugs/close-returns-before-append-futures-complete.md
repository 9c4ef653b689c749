# `close()` returned before the futures were complete

- **Script:** `clients__close_returns_before_append_futures_complete`
- **Found by:** the client tester (a model)
- **How it showed:** A producer that tested its futures after `close()` missed a 409. On an interrupted thread, `close()` failed the pending appends.
- **Cause:** `close()` waited for the buffer's permits, which are released before a future is completed.
- **Fix:** It also waits for the futures that callers hold, and ignores an interrupt meanwhile. It does not wait for their callbacks, which may block or call `close()`. My first version completed the future of `appendAsync` directly, so its callbacks no longer got a `CompletionException`. `JavaClientTest` caught that.
- **Test:** `ClientFailureTest.completesEveryFutureBeforeCloseReturnsAlsoOnAnInterruptedThread`.
- **Cost:** None known.
