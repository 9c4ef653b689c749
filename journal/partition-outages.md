# A partition's outage stays in that partition

**Problem.** On five nodes with 6 of 20 partitions without a quorum, `/health/ready` was 503 on every node, and a batch of appends took 5,013 ms, because each request waited again for a leader that could not exist.

## When a request stops waiting
Only the last was built.

| Option | Verdict |
|---|---|
| A shorter timeout for batches | It would also refuse during an ordinary election |
| A circuit breaker after a request has timed out | It infers the outage from traffic, and needs probes to end it |
| **The gossiped statuses: no leader, and no majority of the replicas that is reachable and may vote** | Chosen. It ends with the first status of a returning replica |

Nodes that start together are briefly in that state too, and a 503 costs a client its backoff. So an unreachable majority counts after 2 s, and one that may not vote yet after 5 s. Neither value was tuned.
Every client request is refused, not only a batch: a caller with a pool of threads would otherwise lose them all to one partition. Forwarded evidence still waits, because its sender would only repeat it.

## `/health/serving`
Kubernetes has one readiness probe for traffic, rolling updates and disruption budgets. An endpoint that only said "some partition has a leader" would let an update stop the next node while this one's replicas may not vote.
So it waits for them once, after a start, except in partitions without a quorum. A start-up probe on `/health/ready` would instead restart the pod for as long as the outage lasts.

`PartialOutageTest` checks both on five nodes, and `PartitionRouterTest` checks in virtual time that an election is waited out. The latency on processes was not measured.
