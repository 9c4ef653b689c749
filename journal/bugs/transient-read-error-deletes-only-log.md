# A transient read error deleted a single node's log

- **Script:** `replication__transient_read_error_deletes_only_log`. **Found by** the replication tester (a model).
- **Symptom:** one EIO on a snapshot file made a single node delete the partition's log. A forced recovery then lost five events.
- **Cause:** `ReplicaStorage.open` discarded everything for any fault of the snapshot.
- **Fix:** if the log has every entry, only the snapshot is set aside. Otherwise a sole replica takes a new snapshot from its verified database, if the log continues that, or fails with its data unchanged. A survivor of a forced recovery discards nothing for a read error. The compactor, which discarded a closed replica for one failed read, leaves it alone.
- **Test:** `ReplicaStorageTest` (`unreadableSnapshot*`, `compactionKeepsTheUnreadableEntriesOfAClosedReplica`), `SoleReplicaRepairTest`.
- **Cost:** a sole replica verifies its small snapshot files twice at a start. Not measured. A file that stays unreadable stops a forced recovery until the operator deletes it.
