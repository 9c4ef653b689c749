# Emptied nodes created a second cluster

- **Script:** `operator__emptied_nodes_create_second_cluster_after_forced_recovery`
- **Found by:** the operator tester (a model)
- **How it showed:** It acknowledged appends, and the survivor of the forced recovery exited.
- **Cause:** The creation asked only the nodes in `--peers`, which had all been emptied.
- **Fix:** No cluster is created while any connected node has one, nor in the first second. A survivor that is down or cut off cannot be known of, so the manual says to list one.
- **Test:** `RecoveryHistoryTest.emptiedNodesJoinAnUnlistedSurvivorInsteadOfCreatingACluster`.
- **Cost:** A node with `--peers` and no data waits 1 s before it creates a cluster.
