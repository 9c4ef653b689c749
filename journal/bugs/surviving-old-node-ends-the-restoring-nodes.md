# An old node that still ran ended the nodes of a restore

- **Script.** `archive__surviving_old_node_ends_the_restoring_nodes`
- **Found by** the archive's tester (a model).
- **How it showed.** Two nodes started at their old addresses with `--restore-from`. They exited, and again after the third node had stopped. If the old cluster had been restored from the same URL, they silently joined it instead.
- **Cause.** The survivor dialled them, and they stored its metadata before anything compared it with their options.
- **Fix.** A restoring node without data takes the metadata of a node that `--peers` omits only if the same restore has created that cluster, and it has a metadata leader. Otherwise it stores nothing, and waits with a message that names the node and both remedies. The restore continues once that node has stopped.
- **The option that lost.** Ignoring the survivor would need no operator. But it is a voter of the old metadata group, with the same node ids, and would campaign in the new one.
- **Test.** `ArchiveRestoreTest.restoresOnceASurvivingNodeThatItsPeersOmitHasStopped`
- **Cost.** None.
