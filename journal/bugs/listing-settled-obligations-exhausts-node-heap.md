# A listing of settled obligations exhausted the heap

- **Source:** `undo__listing_settled_obligations_exhausts_node_heap`. Found by the tester of undo operations (a model).
- **Symptom:** one page had 243 MB, and ended a node with a heap of 256 MiB.
- **Cause:** the page counted only the obligations' own records, not their outcomes, decisions and notes.
- **Fix:** it counts the whole view, also one that the filter drops.
- **Test:** `EntryCostTest.endsAPageOfObligationsAtTheSizeOfTheirViews`.
- **Cost:** none.
