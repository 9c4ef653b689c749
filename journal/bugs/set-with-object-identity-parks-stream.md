# A set whose elements refer to their owner overflowed the stack

- **Script:** `json__set_with_object_identity_parks_stream`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** An order with `@JsonIdentityInfo` and one line parked its stream. No release had it.
- **Cause:** [Sorting a set](repeated-event-with-set-gets-409-after-producer-restart.md) wrote each element to JSON for its sort key, with a new provider that had seen no object id.
- **Fix:** A set whose element meets an object id is not sorted.
- **Test:** `SetOrderTest.writesElementsThatReferToTheirOwnerByItsId`, seen to fail without the fix.
- **Cost:** Such a set keeps the order of its JVM, as in 0.2.0.
