# Results with many small outputs exhausted a node's heap

- **Script:** `crashes__results_with_many_small_outputs_exhaust_node_heap`
- **Found by:** a model, by looking for the cause of [the attributes' bug](events-with-many-attributes-exhaust-node-heap.md) elsewhere.
- **How it showed:** A node of 256 MiB exited when 400 events each emitted 10,000 small events.
- **Cause:** The budget of results counted serialized bytes, and a small output takes 20 times as much. A result whose state changes were being validated was not counted at all.
- **Fix:** `HeapSizes` adds 160 bytes for each output, parsed state change and attribute, and the validation holds its result's share. A worker fills a message by the same estimate, and ends a delivery once it has 10,000 outputs, so that one message cannot take the heap.
- **Test:** `MemoryBudgetTest.countsTheObjectsOfACommitWithManySmallOutputs` and `countsAResultWhileItsStateChangesAreValidated`, and `DeliveryExecutorTest.deliveryStopsAfterTenThousandOutputs`.
- **Cost:** A backlog with over 39 outputs for each event takes more commits. Speed was not measured. Other workers' messages have [their own bound](result-with-millions-of-outputs-exhausts-node-heap.md).
