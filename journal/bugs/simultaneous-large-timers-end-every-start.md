# Large timers that fell due together ended every start

- **Source:** `crashes__simultaneous_large_timers_end_every_start`. Found by the crash tester (a model).
- **Symptom:** 128 timers of 1 MB fired in one entry, which exhausted a heap of 256 MiB at every start.
- **Cause:** a page of timers was bounded only by its count.
- **Fix:** `TimerRunner` ends a page at 1 MiB of data. A committed entry [spills](one-event-cancels-large-obligations-and-ends-every-start.md).
- **Test:** `EntryCostTest.firesLargeTimersInSmallEntries`. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 7 s with every record (one run, on a loaded machine).
- **Cost:** the leader reads each due timer once more. Not measured.
