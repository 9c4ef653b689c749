# Erasing a stream with many timers caused an election loop

Script: `retention__erasure_of_many_timers_stops_its_partition`.

- **Found by** the tester of retention (a model).
- **How it showed.** After the erasure of a stream with 1,000,000 timers, each new leader blocked for seconds and was deposed.
- **Cause.** `TimerRunner` read pages until one had a timer of a stream that is not erased, on the thread that sends heartbeats.
- **Fix.** It reads at most 8 pages in a task, and stores its position. Erased timers that are not due cost no further read. The periodic rescan waits while overdue ones are being skipped, or it would restart that for ever. `TrimRunner` had the same loop.
- **Not done.** The purge still deletes 32 timers in each entry, because a timer can have a megabyte.
- **Test.** `TaskBudgetTest.skipsFewErasedTimersInEachTaskAndFiresThoseBehindThem`. The script has no outage and no election.
- **Cost.** None. The fix changes no entry, so it also ends the loop before feature version 4.
