# Sets with back references or dates had another order in each JVM

- **Script:** `json__repeat_of_set_with_back_references_or_dates_gets_409`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** A restarted producer's repeat got 409, as on 0.2.0.
- **Cause:** My [second version of the sort key](set-element-with-currency-map-parks-stream.md) read every field of an element, also those that are not written. The text of a `Date` has no milliseconds.
- **Fix:** As for [the lazy collection](set-element-with-private-lazy-list-parks-stream.md).
- **Test:** `SetOrderTest.sortsByWrittenPropertiesAlone`, seen to fail without the fix.
- **Cost:** none known.
