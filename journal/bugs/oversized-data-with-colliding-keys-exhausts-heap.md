# Oversized data exhausted the heap before its 413

- **Source:** `access__oversized_data_with_colliding_keys_exhausts_heap`. Found by the access tester (a model).
- **Symptom:** three requests of 4 MB ended a node with a heap of 256 MiB.
- **Cause:** the check for repeated keys built a tree of the value before any size check.
- **Fix:** oversized data skips that check and gets 413, and `JsonContent` builds no tree.
- **Test:** `RequestLimitsTest.refusesOversizedDataBeforeItComparesKeys`.
- **Cost:** none.
