# A second checksum error ended a single node

- **Script:** `replication__second_checksum_error_ends_single_node`. **Found by** the replication tester (a model).
- **Symptom:** the node exited and advised a restore, although its log could rebuild the database again.
- **Cause:** a group that had been rebuilt once counted as one whose rebuild had failed.
- **Fix:** a rebuild has failed only if it did not open, did not get as far as the state before it, or meets the same error. The message advises a restart before a restore.
- **Rejected:** verifying the running database from the supervisor thread, because a snapshot from the leader can close it meanwhile.
- **Test:** `ReplicaSetTest`.
- **Cost:** none.
