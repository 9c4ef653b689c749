# A second attempt at an upgrade ended a healthy node

- **Script:** `replicas__upgrade_after_rollback_ends_healthy_node`. **Found by** the tester of the replica fixes (a model). A regression of `RunFence`, never released.
- **Symptom:** a node whose disk was replaced during a rollback exited with "another process has started" once a second node was upgraded again.
- **Cause:** c278b74 keeps the stored runs but never reports them. So the emptied node passed its check with generation 1, and then met generation 2.
- **Fix:** a generation is at least the start time of its process. The node still exits once if its clock is behind the start of its earlier process.
- **Rejected design:** advancing past a higher generation after the check, which lets a replaced process back in.
- **Test:** `RunFenceTest.runThatAPeerKeptDuringARollbackEndsNoLaterProcess`.
- **Cost:** none.

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
