# A move to a node with a full disk never ended

- **Script:** `core__move_to_full_node_never_ends`. **Found by** the core tester (a model).
- **Symptom:** the move was redirected in the metadata, but the group's leader kept waiting for the first learner, and the group was never repaired.
- **Cause:** nothing cancelled a change of voters whose learner answers heartbeats.
- **Fix:** a change to other voters replaces one that has not appended its joint entry, and `ControllerRunner` passes such a change on.
- **Test:** `ConsensusScenarioTest.moveToALearnerWhoseDiskHangsCanBeRedirected`.
- **Cost:** none.
