# A copy of an earlier recovery waited beside a running cluster

- **Found by** a model that read [the fix for a stray directory](stray-directory-ends-node-of-pending-restore.md), of which it is a regression. Never released.
- **Symptom:** in a test with real nodes in one JVM, `c` was recovered alone, and then `a` and `b` without it. A copy of the directory of `c` was not refused, and kept "fetching the cluster's metadata".
- **Cause:** a copy no longer gave way to any later history. By the code, one with a higher metadata version would have recorded a restore, and ended the running cluster. That was not run.
- **Fix:** a copy gives way if most metadata voters of the later history have answered it.
- **Test:** `PendingRestoreTest.copyOfAnEarlierRecoveryIsRefusedBesideARunningCluster`.
- **Cost:** a stray directory that is the only voter of its history ends a restored node.
