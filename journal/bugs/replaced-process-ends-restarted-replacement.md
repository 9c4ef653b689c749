# A replaced process of 0.2.0 ends its restarted replacement (open)

- **Script:** `replicas__replaced_process_ends_restarted_replacement`, which needs `PREVIOUS_LAUNCHER`. **Found by** the replica tester (a model). A regression of [the fence for the upgrade](replaced-process-forms-second-quorum-during-upgrade.md), never released.
- **Symptom:** a hung node of 0.2.0 was replaced with this release, which restarted once. The old process resumed and reached a peer of 0.2.0. At its next connection to that peer, the replacement exited.
- **Cause:** `TokenExchange.checkReplacedToken` takes a new replaced token for a later run. An earlier process that sends its old token changes it too.
- **State:** not fixed, and no fix was built. The check stays, because without it a replaced process of this release can lose acknowledged events.
- **Possible fix:** a replica stores the tokens that its earlier runs replaced, and does not exit for those. That has two costs. A disk whose process died in its check repeats its token at a later start, which would go unnoticed.
  And a peer of 0.2.0 may have counted the old process's votes and acknowledgements, which the replacement learns of only through the disk check of a new start.
- **Why it stays:** the peer reports the same token after the old process resumes as after a restart of one that died in its check. The second can pass a new check and vote, so only the exit is safe for both.
- **Remedy:** end the old process, and start the replacement again. guarantees.md requires the first before a replacement during the upgrade.
- **Test:** `ConsensusScenarioTest.restartedReplacementOutlivesAResumedProcessOfThePreviousRelease` is expected to fail. It passes without the restart.

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
