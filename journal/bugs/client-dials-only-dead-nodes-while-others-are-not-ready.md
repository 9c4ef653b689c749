# The Java client dialed only dead nodes while the others were not ready

- **Script:** `clients__client_dials_only_dead_nodes_while_others_are_not_ready`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** With two of five nodes down, appends and tails of working partitions failed. 0.2.0 has it too.
- **Cause:** Only a wait caused a probe. A node that answered 503 became suspected, and one that refused at once never did.
- **Fix:** A failure without a node's response causes a probe, and a node that is not ready ranks above one that does not answer.
- **Test:** `ClientFailureTest.prefersANodeThatIsNotReadyToOneThatRefusesConnections`, seen to fail without the fix.
- **Cost:** Up to five probes a second for each dead node.
