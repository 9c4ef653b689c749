# An append after a rollback and a removal stopped the cluster

- **Script:** `undo__append_after_rollback_and_remove_stops_cluster`. Found by the tester of undo operations (a model).
- **Symptom:** after a processor was rolled back and then removed, an event of a rolled-back type in a new stream threw `IndexOutOfBoundsException` on every replica, again at every start.
- **Cause:** `StreamWriter.appendRecord` updated the checkpoint that `markPending` creates, but a removed processor gets none.
- **Fix:** only an existing checkpoint is updated. Every entry that applied before has the same result, so no feature version is needed, and the entry that threw now applies.
- **Test:** `DeployTest.removedProcessorIgnoresARolledBackTypeInANewStream`, and `RemovalSimulationTest`, whose seeds roll a processor back and then remove it. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry on three nodes and then starts this release: ready after 4 s with every record (one run).
- **Cost:** none.
