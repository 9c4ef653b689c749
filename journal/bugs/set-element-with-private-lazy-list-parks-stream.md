# Sorting a set read a private lazy collection

- **Script:** `json__set_element_with_private_lazy_list_parks_stream`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** A payload of two entities failed with their ORM's error. No release had it.
- **Cause:** My [second version of the sort key](set-element-with-currency-map-parks-stream.md) read every field of an element, also those that are not written.
- **Fix:** The key is the element's JSON again, written without sorting nested sets, and then put in a canonical order. A set whose element meets an object id is not sorted.
- **Wrong guess:** that fields are simpler than JSON. Only Jackson knows what Jackson writes.
- **Test:** `SetOrderTest.sortsByWrittenPropertiesAlone`, seen to fail without the fix.
- **Cost:** An element is written once for each sorted set around it. With `@JsonIdentityInfo`, the order stays that of the JVM, as in 0.2.0.
