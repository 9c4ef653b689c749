# A dial after the close logged stack traces

- **Found by** a model that read the logs of `surety chaos --seed 3` on oversubscribed cores. There is no script.
- **How it showed.** After SIGTERM, a node logged errors with `RejectedExecutionException: event executor terminated`, and then stopped normally. No answer was wrong.
- **Cause.** `PeerTransport.dialPeer` runs on another executor, because it resolves names. A task that ran after `close` connected on event loops that had ended. 0.2.0 has the same code.
- **Fix.** After it has resolved the name, the task connects only if the transport is not closed, under a lock that `close` also takes.
- **Test.** `PeerTransportCloseTest.dialThatRunsAfterCloseLogsNoError`, which failed without the fix.
- **Cost.** One lock for each dial. Not measured.
