# A replaced process of c278b74 still voted at feature version 2

- **Script:** `replicas__replaced_process_of_old_release_forms_second_quorum`. **Found by** the tester of the replica fixes (a model).
- **Symptom:** a node hung during an upgrade, and was replaced with the new release. Its old process resumed, and formed a quorum with a lagging node.
- **Cause:** `RunFence` never refused the run id 0, so that a node can go back.
- **Fix:** a node refuses it once its metadata has feature version 2, from which no node may go back.
- **Remainder:** a node that has not learned of feature version 2 was [fixed later](replaced-process-forms-second-quorum-during-upgrade.md).
- **Rejected design:** accepting the run id 0 only after a disk check from it. A peer that was down, or on c278b74, during that check would refuse a node that has gone back, and the next step of the upgrade would lose its quorum.
- **Test:** `RunFenceTest.processWithoutARunIdIsRefusedOnceRunIdsAreRequired`.
- **Cost:** none.

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
