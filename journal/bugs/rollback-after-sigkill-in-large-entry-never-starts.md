# A node that was killed in a large entry could not go back to c278b74

- **Script:** `replicas__rollback_after_sigkill_in_large_entry_never_starts`, which needs `PREVIOUS_LAUNCHER`. **Found by** the tester of the replica fixes (a model). A regression of the spilling of large entries.
- **Symptom:** c278b74 exited at every start with "A stored value is not a valid message". Nothing was lost.
- **Cause:** `UndoLog` makes the applied index unparsable while an entry spills, so that no earlier release uses the half-written database. c278b74 rebuilds a database only after an error of RocksDB.
- **Fix:** while the undo log has a chunk, `SpillMarker` removes the newline of the database's `CURRENT` file. RocksDB then reports a corruption, and c278b74 rebuilds the database from its snapshot and log.
  This release adds the newline before it opens a database. The marker ends only after a flush.
- **Limit:** the marker is missing while a start opens the database, and if RocksDB starts a new manifest during a spill. The unparsable index still keeps c278b74 from using such a state, and upgrades.md has the remedy.
- **Rejected designs:** an applied index of 0 would replay the log over the half-written state if there is no snapshot. Not spilling at feature version 1 would keep a crash loop of c278b74.
  An extra column family gives an error that c278b74 does not take for corruption.
- **Test:** `RocksStoreTest.previousReleaseTakesEveryInterruptedSpillForCorruption`. It replaces an expected failure in `LargeEntryTest`, which required a parsable index and so ruled out every safe fix.
- **Cost:** two syncs and one flush for each entry that spills. Not measured.
