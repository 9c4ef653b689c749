# A set whose elements refer to their owner overflowed the stack

- **Script:** `json__set_with_object_identity_parks_stream`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** An order with `@JsonIdentityInfo` and one line parked its stream. No release had it.
- **Cause:** [Sorting a set](repeated-event-with-set-gets-409-after-producer-restart.md) wrote each element to JSON for its sort key, with a new provider that had seen no object id.
- **Fix:** [`SortKeys`](set-element-with-currency-map-parks-stream.md) visits each object once, and not the set itself.
- **Test:** `SetOrderTest.sortsElementsThatReferToTheirOwner`, seen to fail without the fix.
- **Cost:** none known.
