# A set could not be written if its elements had a map with keys that are not Comparable

- **Script:** `json__set_element_with_currency_map_parks_stream`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** A payload with two prices in a `Map<Currency, Long>` parked its stream. No release had it.
- **Cause:** [Sorting a set](repeated-event-with-set-gets-409-after-producer-restart.md) wrote each element to JSON for its sort key, and Jackson sorted the Java keys of each map.
- **Fix:** `SortKeys` sorts the keys of the written JSON. My first fix read the element's fields instead, and [caused three bugs](set-element-with-private-lazy-list-parks-stream.md).
- **Rejected:** writing each element once into a buffer, and sorting the buffers. That would move an object id's reference before its definition, and a `TokenBuffer` refuses raw output.
- **Test:** `SetOrderTest.sortsElementsWithMapsWhoseKeysAreNotComparable`, seen to fail without the fix.
- **Cost:** Each sorted element is also parsed. Not measured.
