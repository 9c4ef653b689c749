# An exhausted heap stopped a worker for over a minute

- **Found by:** `leads__heap_exhausting_event_loses_its_failure`, which twice missed its precondition of two failures in 140 s. The script is unchanged: the product was at fault.
- **How it showed:** In 13 tries of that event, the worker ran 6 to 42 full collections of about 2 s each before the `OutOfMemoryError`. Two tries took 34 to 136 s. All its streams waited, and so did the event timeout, which counts ticks.
- **Cause:** The serial collector has no overhead limit, and throws only after a collection that frees nothing. After each pause, the worker's timer, monitor and connection threads were due and created a little garbage.
  On a busy machine they won the race against the handler more often.
- **Fix:** `GcOverheadLimit` pauses those threads for 200 ms after each full collection that leaves under 2% of the heap free. If a handler's own garbage keeps the collector going, the worker exits after 32 such collections, and the event is isolated like any other crash.
- **Result:** In 16 tries on a busier machine, 6 to 10 collections. Two tries took 45 to 61 s.
- **Rejected fix, not run:** Another collector has such a limit, but the start-up figures rest on the serial one.
- **Test:** `GcOverheadLimitTest`, with a fake heap. The exit was not run on a real process.
- **Cost:** One lock and two or three native calls for each tick and each message from a node. Not measured.
