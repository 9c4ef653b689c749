# A record whose only component is its visible type id could not be read

- **Script:** `json__timer_data_with_visible_type_id_parks_stream`
- **Found by:** the tester of [that fix](timer-data-loses-property-that-is-its-type-id.md) (a model). For timers no release had it, and for events 0.2.0 has.
- **How it showed:** `timer.dataAs` threw, and the stream parked.
- **Cause:** Jackson refuses a record's key that follows all of its components, as the second copy does.
- **Fix:** If the read with both copies fails, events, timers and results are read with one.
- **Test:** `ReadBackTest.readsARecordWhoseOnlyComponentIsItsVisibleTypeId`, seen to fail without the fix.
- **Cost:** A value that has both such a record and one with an invisible type id as a property cannot be read.
