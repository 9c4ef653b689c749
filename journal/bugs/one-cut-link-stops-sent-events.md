# One cut link stopped the events between two nodes' partitions

- **Script:** `replicas__one_cut_link_stops_events_between_streams`. **Found by** a tester of 0.4.0 (a model).
- **Symptom:** with the link between two healthy nodes cut, 47 of 60 sent events arrived in 90 s, although every partition was available.
- **Cause:** a partition sent its events, and the evidence for a later leader, only directly to the target's leader. Unlike a client, it could not try another node.
- **Fix:** such a request goes through a node whose status shows that it reaches that leader. That node routes it only directly, so there is no cycle.
  Making one end of the cut sick lost: it moves leaders, and the two ends cannot see each other's status to agree on which.
- **Tests:** `RelayRouterTest.relaysAroundACutLink`, its controls, and the script.
- **Cost:** one more service between nodes, which is never asked of a node of 0.4.0.
- **Not covered:** the question to an earlier sender whether it has stopped is not relayed. Across a cut, that doubt waits for `max_sender_pause`, as for a silent machine.
