# A field that 0.3.0 stored was dropped despite a stable identity

- **Script.** `deploys__field_stored_by_0_3_0_is_dropped_despite_stable_identity`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A one-time fee was charged twice.
- **Cause.** An entry of a lower `writer_version` lost its unknown fields before any declaration was read.
- **Fix.** In all three SDKs such an entry keeps the unknown fields of the objects that have a declared identity. It still drops the others, so code that removed a field under the rules of 0.3.0 does not park.
- **Test.** In `sdks/value-cases.json`: "an entry of a lower version keeps the fields of a stable object"
- **Cost.** None.
