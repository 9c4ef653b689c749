# A stray directory ended a node whose restore was not recorded yet

- **Script:** `restore__stray_directory_ends_node_of_pending_restore`. **Found by** the tester of the restore fixes (a model). A regression of the rule that the later of two histories prevails.
- **How it showed:** One node kept its directory from a later restore. The first restored node exited, and its error said to discard the copy.
- **Cause:** The rule compared recorded recoveries, but the operator's last decision was the restore that had none yet.
- **Fix:** It does not apply to a node whose replicas are all unchecked copies, which serves nothing. It still ends if most of its own voters have another history, or if most voters of a later one are running.
- **Test:** `PendingRestoreTest.oneDirectoryOfALaterRestoreDoesNotEndARestoredNode`.
- **Not changed:** A stray node still [ends a forced recovery before its commit](isolated-recovery-ends-a-healthy-cluster.md).
- **Cost:** None known.
