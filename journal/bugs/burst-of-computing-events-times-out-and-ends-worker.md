# A burst of computing events timed out together

- **Found by:** The processors tester (a model).
- **Script:** `processors__burst_of_computing_events_times_out_and_ends_worker`
- **How it showed:** 120 events of 500 ms on one core all failed with a timeout of 5 s, and the worker exited.
- **Cause:** Up to 128 handlers shared the cores, and the timeout counted their wait for one.
- **Fix:** `CoreContention` measures from the threads' CPU times how many share the cores, and the timeout leaves out that wait. Handlers that block in native code use no CPU time, and get no extension.
- **Failed attempts and rejected fixes:** A limit on computing handlers was rejected: a few endless loops would stop the processor, and it cannot help handlers that block first and compute afterwards.
- **Test:** `DeliveryExecutorTest.timeoutExcludesTheTimeForWhichAComputingEventWaitsForACore` and `CoreContentionTest`.
- **Cost:** n endless loops on c cores time out n/c times later, which is the CPU time that it takes to tell them from healthy events. The events of a burst still finish together.
