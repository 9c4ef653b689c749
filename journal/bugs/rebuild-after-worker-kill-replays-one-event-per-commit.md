# A rebuild after a SIGKILL replayed one event for each commit

- **Found by:** The processors tester (a model).
- **Script:** `processors__rebuild_after_worker_kill_replays_one_event_per_commit`
- **How it showed:** A stream of 200,000 events was rebuilt at 430 events a second.
- **Cause:** The suspects had only an end offset, so they included the whole history once a rebuild or a rerun moved the cursor back. The same held for the events of a rejected commit.
- **Fix:** Both are ranges. `EXCLUSIVE` covers only the event that had started.
- **Failed attempts and rejected fixes:** None.
- **Test:** `WorkerChoiceTest.rebuildDoesNotIsolateTheEventsBeforeASuspect`.
- **Cost:** None known.
