# Nodes were ready while a forced recovery's survivor had the only replicas

- **Source:** `recovery__nodes_are_ready_before_forced_recovery_has_replicas`. Found by the tester of recoveries (a model).
- **Symptom:** the emptied nodes were ready at once, so an operator who waited for that could replace the one disk that had every event.
- **Cause:** readiness checked only the replicas that a node already had.
- **Fix:** a starting node is not ready while a group has fewer replicas than the replica count and none on this node, unless it is draining. A node that has been ready does not check that again: a repair would otherwise make every node outside the group unready at once.
- **Test:** `ForcedRecoveryTest.emptiedNodesAreReadyOnlyOnceTheyHaveTheirReplicas`.
- **Cost:** a node that starts during a repair, or while the replica count rises, is ready only at its end. That includes a node without space for the replica. `/health/serving` is unchanged.
