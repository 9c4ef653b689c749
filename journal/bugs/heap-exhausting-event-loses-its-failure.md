# The failure of an event that exhausted the heap was lost

- **Found by:** A model, by reading the source. The script was written afterwards.
- **Script:** `leads__heap_exhausting_event_loses_its_failure`
- **How it showed:** An event filled the default heap with small objects. The worker logged two failures in 60 s, and the node recorded none.
- **Cause:** The collections before the `OutOfMemoryError` outlasted the 3 s of the connection, so each result was discarded. Only the isolation rose, and the first failure needed a fourth try of about 30 s.
- **Fix:** `HeapFailures` remembers the error. If the node repeats the event with a higher isolation, it has missed the result, and gets it without another run.
- **Failed attempts and rejected fixes:** `HeapGuard` was suspected, but the worker never exited. With a heap of 256 MiB some results arrived, and the stream was parked within 60 s.
- **Test:** `DeliveryExecutorTest.heapFailureThatTheNodeMissedAnswersTheRepeatedDeliveryOnce`.
- **Cost:** None known. Each try still stops its worker for as long as the JVM collects, and a repetition that goes to another worker runs again.
