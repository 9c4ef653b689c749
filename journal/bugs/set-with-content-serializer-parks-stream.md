# Sorting a set ignored its property's serializer

- **Script:** `workers__set_with_content_serializer_parks_stream`
- **Found by:** the second tester of the binding's fixes (a model). No release had it.
- **How it showed:** A set with `contentUsing`, whose elements have no getter, could not be written.
- **Cause:** The sort key was the JSON of an element by its own class.
- **Fix:** It is what the set's serializer writes for that element.
- **Test:** `SetOrderTest.sortsBySerializersThatOnlyThePropertyDeclares`.
- **Cost:** none known.
