# A backup across a move could not be restored

- **Script:** `recovery__backup_across_replica_move_cannot_be_restored`
- **Found by:** the recovery tester (a model)
- **How it showed:** 12 of 16 partitions waited for a report of a running node.
- **Cause:** That node's copy had deleted the replicas that the other copies' logs named as voters.
- **Fix:** A node reports that it has no replica, and where the group is placed. It counts as a lost voter once those nodes have reported too.
- **Rejected or failed:** The first version still failed the script: a replica kept waiting for the entry of the move, which the restore had dropped from the metadata after the replica was opened.
- **Test:** `RecoveryHistoryTest.restoresABackupWhoseCopiesPrecedeAndFollowAMove`, `PlacementVerdictTest`.
- **Cost:** New fields in the disk check, which an earlier release never asks for.
