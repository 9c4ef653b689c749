# SIGKILL at a segment switch counted as a restore

- **Script:** `replication__sigkill_at_log_segment_switch_counts_as_restore`. **Found by** the replication tester (a model).
- **Symptom:** a plain SIGKILL paused every provider of a single node.
- **Cause:** the witness named the new segment before the file had its name, so the recovered log ended before the witness.
- **Fix:** the witness advances after the rename and the directory's sync. The first batch acknowledges nothing.
- **Test:** `LogStoreTest.segmentThatNeverGotItsNameDoesNotMakeTheDirectoryACopy` makes the rename fail.
- **Cost:** none.
