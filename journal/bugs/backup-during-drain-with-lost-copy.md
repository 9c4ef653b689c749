# A backup during a drain, with one lost copy, asks for a forced recovery (no bug)

- **Found by** the operator tester (a model), once. Reproduced with nodes in one process.
- **Cause:** The drained node was copied after it had deleted a replica, and the new holder before it had one. So the backup has two of that partition's three replicas, and one after the loss of a copy.
  A group that has lost most of its disks stays down and says why, as the manual promises.
- **Remedy:** The forced recovery that `/health/ready` asks for, which the manual now names for this case. It continues with the remaining replica.
- **Test:** `RecoveryHistoryTest.forcedRecoveryKeepsTheOnlyReplicaOfABackupAroundAMove`.
