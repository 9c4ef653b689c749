# Each refused worker request leaked a session

- **Source:** a lead from reading `ClusterRoutes.connectWorker` (a model), and shown by the client tester (a model) with `clients__refused_worker_upgrades_exhaust_node_heap`.
- **Symptom:** a 426 or 503 registered a session until the connection closed, made the connection exempt from eviction, and counted as 200.
- **Cause:** the session started before the endpoint had decided.
- **Fix:** it starts only after a 101.
- **Test:** `RequestLimitsTest.countsARefusedWorkerAndARefusedItemByTheirStatus`.
- **Cost:** none.
