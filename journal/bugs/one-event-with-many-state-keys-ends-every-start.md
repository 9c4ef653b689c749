# One event with many state keys ended every start

- **Source:** `crashes__one_event_with_many_state_keys_ends_every_start`. Found by the crash tester (a model).
- **Symptom:** a result with 1,100,000 keys, within every limit, exhausted a heap of 256 MiB at every start.
- **Cause:** `StateChanges` and the write buffer held several objects and a copy of the stream's name for each key.
- **Fix:** `StateChanges` keeps 12 bytes and two bits for a change, and the write buffer counts index keys and [spills](one-event-cancels-large-obligations-and-ends-every-start.md). No limit on the number of keys was added.
- **Test:** `LargeEntryTest.spillsManyStateKeysOfALongStreamName`. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 17 s with every record (one run, on a loaded machine).
- **Cost:** that of spilling.
