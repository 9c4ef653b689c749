# A set element with a custom serializer could not be written

- **Script:** `json__set_element_with_custom_serializer_parks_stream`
- **Found by:** the second tester of the deploy fixes (a model). No release had it.
- **How it showed:** A serializer that calls `writeObjectField` failed with "No ObjectCodec defined", which parked its stream.
- **Cause:** The generator of [the sort key](set-element-with-private-lazy-list-parks-stream.md) had no codec.
- **Fix:** It has the binding's codec, and writes objects with the key's provider. The codec alone would sort nested sets again, in exponential time.
- **Test:** `SetOrderTest.sortsElementsWhoseSerializerWritesThroughTheGenerator`, seen to fail without the fix.
- **Cost:** none known.
