# A node that is killed in a large entry cannot go back to c278b74 (open)

- **Script:** `replicas__rollback_after_sigkill_in_large_entry_never_starts`, which needs `PREVIOUS_LAUNCHER`. **Found by** the tester of the replica fixes (a model). A regression of the spilling of large entries.
- **Symptom:** c278b74 exits at every start with "A stored value is not a valid message". Nothing is lost.
- **Cause:** `UndoLog` makes the applied index unparsable while an entry spills, so that no earlier release uses the half-written database. c278b74 rebuilds a database only after an error of RocksDB.
- **State:** not fixed. An applied index of 0 would replay the log over the half-written state if there is no snapshot. Not spilling at feature version 1 would keep a crash loop of c278b74.
  Making RocksDB itself fail to open means changing its files while it runs, and was not tried.
- **Remedy:** delete the partition's database, as upgrades.md says. c278b74 then became ready (one run).
