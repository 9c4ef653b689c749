# One event that cancelled large obligations ended every start

- **Source:** `crashes__one_event_cancels_large_obligations_and_ends_every_start`. Found by the crash tester (a model).
- **Symptom:** a result of 20 kB cancelled 1,600 obligations of 1 MB. Every replica ran out of heap while it applied the entry, again at each start.
- **Cause:** settling rewrote each record with its payload, and an entry's changes stayed on the heap until its end.
- **Fix:** two parts.
  - From feature version 2, `SeparatePayloads` stores a payload over 4 KiB under its own key, so settling neither reads nor writes it.
  - For any entry, also one that is already committed, `BufferedStore` spills changes beyond three write buffers to the database. `UndoLog` first stores the values that they replace,
    and a start after a crash restores those. The applied index is invalid meanwhile, so an earlier release refuses the half-written database. Followers also stop applying deferred entries while their database is behind.
- **Rejected:** parking the event would lower a stated limit and would not help a committed entry. A native write batch only moves the gigabytes off the heap.
- **Test:** `LargeEntryTest.settlesWithoutReadingOrRewritingPayloads`, and `spillsTheCancellationOfInlinePayloadsAtomically`, which restarts from the state after each write. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 15 s with every record (one run, on a loaded machine).
- **Cost:** two tables (`Y` and `z`). Reading a large obligation takes a second lookup. An entry that spills writes what it replaces too, and blocks its event loop while it waits for the database. Throughput was not measured.
