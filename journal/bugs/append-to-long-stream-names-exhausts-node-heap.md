# An append to streams with long names ended every start

- **Source:** `access__append_to_long_stream_names_exhausts_node_heap`. Found by the access tester (a model).
- **Symptom:** one valid request of 3.9 MB exhausted a heap of 256 MiB, again at every start.
- **Cause:** each event has two keys with the stream's name, and no bound counted them.
- **Fix:** `CommandCosts` counts the names against an entry's size, `AppendApplier` holds 1,024 keys at a time, the write buffer [spills](one-event-cancels-large-obligations-and-ends-every-start.md), and followers wait for their database.
- **Test:** `LargeEntryTest.spillsAnAppendToALongStreamName` and `followerWaitsForItsStoreBeforeItAppliesMore`. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 12 s with every record (one run, on a loaded machine).
- **Cost:** the key of an event's id is built twice. Not measured.
