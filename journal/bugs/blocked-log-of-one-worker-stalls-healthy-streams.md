# A full log pipe stopped a worker that still looked healthy

- **Found by:** The tester of users' reports (a model).
- **Script:** `reports__blocked_log_of_one_worker_stalls_healthy_streams`
- **How it showed:** Half of the streams waited, and both health checks answered 200.
- **Cause:** The executor wrote a timeout to standard error while it held its monitor. The message before a fatal exit could block in the same way.
- **Fix:** `LogWriter` queues 1,000 entries for its own thread, and drops and counts the rest. An exit waits 2 s for it.
- **Failed attempts and rejected fixes:** Tying heartbeats to the executor's tick was left out: many computing handlers delay that tick, and a healthy worker would lose its deliveries.
- **Test:** `LogWriterTest.fullPipeBlocksNeitherAnEntryNorTheExit`.
- **Cost:** A processor that halts the JVM can lose the last entries. A node's log is still synchronous; the other nodes take the leaders of a blocked one.
