# A state that awaited its rebuild had `next_offset` 0

- **Found by** the independent check (a model). No release had it.
- **How it showed:** While a rebuild was due and had not begun, a read gave the whole old state with `next_offset: 0`. A client that tailed from there applied every event twice, and `min_offset` got 412 for an event that the state had.
- **Cause:** The read took its cursor from the stream's description, which moves the cursor back so that the lag includes the rebuild.
- **Fix:** A head that is read together with a processor's state keeps that processor's stored cursor.
- **Test:** `WaitApiTest.stateKeepsItsOffsetUntilItsRebuildBegins`.
- **Cost:** A second read from the leader while a processor is behind at its first event.
