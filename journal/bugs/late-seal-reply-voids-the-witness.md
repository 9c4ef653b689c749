# A late reply to a seal left a node without any proof

- **Script:** `replication__late_seal_reply_voids_the_witness`. **Found by** the replication tester (a model).
- **Symptom:** with one node down, a clean restart of a second during a slow sync of the third ended in "waiting for node-3 to report".
- **Cause:** the peer replaced the witnessed token with the seal, but its reply came after the timeout, so the stopping replica kept the witnessed token.
- **Fix:** a peer that holds a seal confirms either the seal or the token before it, to the next run only. A disk that has stored its seal still drops the witnessed token,
  and an image from before that write ends before its witness, so two disks cannot both prove themselves.
- **Test:** `ConsensusScenarioTest.replicaThatMissesTheReplyToItsSealRestartsBesideADeadVoter`; the mutant `FORGETS_THE_TOKEN_BEFORE_A_SEAL`.
- **Cost:** three optional fields. A peer of c278b74 behaves as before.
