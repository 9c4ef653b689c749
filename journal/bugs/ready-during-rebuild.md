# A node was ready while a replica was closed for its rebuild

- **Found by** a model that read the source.
- **Symptom:** between closing a replica and opening it again, it had no status, so nothing made the node unready.
- **Cause:** readiness looked only at open replicas.
- **Fix:** a placed replica that is not open, or a damaged log segment, makes the node unready.
- **Not changed:** a sole survivor of a forced recovery is ready with one replica. It serves requests, and a load balancer would otherwise send it none.
- **Test:** `ReplicaSetTest.reportsAReplicaThatIsClosedForItsRebuild`.
- **Cost:** none.
