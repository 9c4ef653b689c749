# A worker never dialed a node at another node's former address

- **Found by:** The tester of users' reports (a model).
- **Script:** `reports__worker_never_dials_node_at_reused_address`
- **How it showed:** After a rolling restart that reused an address, the streams of one node were not processed until the workers were restarted.
- **Cause:** A dialer waited for as long as the node that its URL had last reached had a session, even through another URL.
- **Fix:** While a listed node has no session, each waiting dialer tries once a second.
- **Failed attempts and rejected fixes:** Taking the node id from `node_urls` was rejected: a stale list can give two nodes one URL, and it does not help a seed that the list does not name.
- **Test:** `WorkerGatewayTest.workerDialsANodeAtTheFormerAddressOfAnother`.
- **Cost:** While a node is down, one short connection a second for each URL that duplicates a connected node.
