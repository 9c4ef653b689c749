# Sets with back references took quadratic time

- **Script:** `json__sets_with_back_references_take_quadratic_time`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** 91 kB took 8 s. No release had it.
- **Cause:** My [second version of the sort key](set-element-with-currency-map-parks-stream.md) read every field of an element, also those that are not written. So each set walked the whole invoice.
- **Fix:** As for [the lazy collection](set-element-with-private-lazy-list-parks-stream.md).
- **Test:** `SetOrderTest.sortsByWrittenPropertiesAlone`, seen to fail without the fix.
- **Cost:** none known.
