# A node that was added after the backup overwrote a restored cluster

- **Script:** `recovery__added_node_overwrites_restored_cluster`
- **Found by:** the recovery tester (a model)
- **How it showed:** Events that were acknowledged after the restore vanished, and streams mixed two histories.
- **Cause:** Only a disk that took part in a restore could be recognized as replaced. A restore uses terms and indexes again, so the added node's logs passed for the newest.
- **Fix:** Each recovery lists the replicas that it waited for. A node that is ahead of the backup and stores another one exits and keeps its data. A restored group waits for every placed node, not only for the voters of its log. Replicas ignore a peer until its status shows the same recoveries.
- **Rejected or failed:** Deleting only the unknown replicas: they may be open already, and are the only copy of the forgotten events. Comparing with the present placement: a node that has since rejoined empty is placed again.
- **Test:** `RecoveryHistoryTest.refusesANodeThatGotItsReplicasAfterTheBackup`, `PlacementVerdictTest`.
- **Cost:** New metadata and status fields. Replicas wait for a peer's first status, and a copy waits up to 10 s for the other members before it opens its replicas. Speed not measured.
