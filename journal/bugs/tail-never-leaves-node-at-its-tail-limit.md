# A request stayed with the node that answered 429

- **Script:** `clients__tail_never_leaves_node_at_its_tail_limit`
- **Found by:** the client tester (a model)
- **How it showed:** After a rolling restart, 614 tails failed at one node's limit while another node had room.
- **Cause:** A 429 did not count against its node, so the same one was chosen again.
- **Fix:** A request goes round the nodes that have not failed it. It still waits for `Retry-After`, since every node forwards to the same leader.
- **Test:** `ClientFailureTest.triesAnotherNodeAfterA429`.
- **Cost:** A repeat may take one more hop.
