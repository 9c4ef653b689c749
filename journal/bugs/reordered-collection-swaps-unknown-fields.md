# A reordered collection swapped unknown fields

- **Script.** `sdks__reordered_collection_swaps_unknown_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a rollback, some invoices of a set were charged twice and others never.
- **Cause.** Python and TypeScript read each element's unknown fields at the same index of the stored array.
- **Fix.** Stored and decoded elements are paired by their known fields. An element that has unknown fields and no certain match fails the write.
- **Test.** In `sdks/value-cases.json`: "a reordered collection keeps each element's fields", "a collection that merges elements fails"
- **Cost.** A filter in a schema that drops an element with an unknown field now fails the write.
