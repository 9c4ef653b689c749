# A late node of a backup whose copies differ in age was refused

- **Script:** `restore__late_node_of_rolling_backup_is_refused`. **Found by** the tester of the restore fixes (a model).
- **Symptom:** replicas moved between the copies of one backup, and the nodes with the newer copies started 20 s after the others. The cluster did not become ready.
- **Cause:** `RestoreRecorder` waited only 10 s for members that may have newer metadata. The restore was then recorded with the older placement, which lacks the late nodes' replicas.
- **Fix:** the timeout ends the wait for a member with replicas only if the metadata group has a leader. A single copy in a running cluster sees one, and the copies of a restore do not.
- **Rejected:** no timeout at all, since a single copy would wait for every member that is down. Dropping the late node's unknown replicas, since they may have the only copy of events.
- **Test:** `RecoveryHistoryTest.restoreWaitsForALateNodeWhoseCopyHasNewerMetadata`.
- **Cost:** no partition of a restore serves until every member with replicas has started, if need be with an empty directory. Before, only that member's own partitions waited.
