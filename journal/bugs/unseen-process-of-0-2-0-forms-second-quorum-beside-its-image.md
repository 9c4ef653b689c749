# An unseen process of 0.2.0 formed a second quorum beside its image

- **Script:** `replicas__replaced_process_forms_second_quorum_during_upgrade --image`, which needs `PREVIOUS_LAUNCHER`. **Found by** the author of [the fence for the upgrade](replaced-process-forms-second-quorum-during-upgrade.md) (a model), in the source.
- **Symptom:** a node of 0.2.0 restarted while an upgraded node was paused, hung, and was replaced with this release on a block-level image. The old process resumed beside the upgraded node.
  The two overwrote acknowledged entries, and current nodes exited with "index of a new entry".
- **Cause:** the old process had the replacement's disk id, and a token that the upgraded node had never seen. So it looked like the replacement after a rollback.
- **Fix:** until feature version 2, each run adds its run id to `checked_disk_ids`, which 0.2.0 keeps and reports. `LegacyFence` takes a disk for that of the newest run only if it lists that id.
  The source of an image never does. A replica keeps 128 run ids, in front of the disk ids, because both releases drop the front of the list first.
- **Sibling:** a process of 0.2.0 that was replaced from its image during its own disk check is now refused too.
- **Runs without a state** cannot store their id. If one dies in its check, its successor repeats its token, which counts as well.
- **Failed attempt:** 16 run ids did not cover a crash loop before a rollback, and stalled seed 41433.
- **Rejected design:** the replacement tells its peers the tokens that it has replaced. If the image is older than the hung process and the third node has rebooted, nobody has that token.
- **Tests:** `ConsensusScenarioTest.unseenProcessOfThePreviousReleaseIsRefusedAfterAReplacementOnItsImage` and `...OnAnOlderImage`, `replacementOnAnImageRestartsAndGoesBackWhileAPeerIsDown`, three in `RunFenceTest`, and the mutant `ADMITS_THE_SOURCE_OF_AN_IMAGE`.
  The script fails on `592f4616` and passes now. On real processes, a node that restarted and went back to 0.2.0 while a peer was down was admitted by that peer.
- **Cost:** two optional fields, and 16 bytes in a replica's state for each start during the upgrade. A replica also [refuses a current process](upgraded-replica-refuses-a-current-process-of-0-2-0.md) of 0.2.0 if it has missed the rollback, and also
  128 restarts before it, or the loss and return of all of that node's replicas after it. That stalls 5 of 100,000 seeds of the simulation, whose nodes have one replica.

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
