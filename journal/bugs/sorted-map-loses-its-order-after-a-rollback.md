# A rollback removed the sort mark in an unknown field

- **Script.** `codecs__sorted_map_loses_its_order_after_a_rollback`
- **Found by** a tester of the fixes for 0.5.0 (a model).
- **How it showed.** Back on the newer release, a payment settled March instead of January.
- **Cause.** `StateTrees` restored marks only from Java instances, and a kept field has none.
- **Fix.** The parsed tree records which containers have a mark, and a kept field is written with them.
- **Test.** `UnknownFieldsTest.keepsTheSortMarksInAnUnknownField`
- **Cost.** None measured. A worker of 0.4.0, or of another language, still removes the mark.
