# Replicas stayed in quarantine after a full disk

- **Script:** `replication__space_returns_but_replicas_stay_quarantined`. **Found by** the replication tester (a model).
- **Symptom:** with one node down, the other two reopened the same partitions at once, and both waited for the third.
- **Cause:** reopening a database also restarted the replica's disk check, which needs a peer that has passed its own.
- **Fix:** `RaftNode.suspendLog` closes a replica without a seal. If it had passed and caught up, the same process opens it as `RESUMED`, with the same token and no vote in its current term. A discarded log is checked again. A rebuild of the state from the log does the same.
- **Test:** `DiskTrustTest.suspendedReplicasResumeBesideADeadVoter` and `suspendedReplicaWhoseLogIsDiscardedIsCheckedAgain`.
- **Cost:** none.
