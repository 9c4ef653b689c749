# A figure that nobody reported is unknown

**Problem.** With two of three nodes killed, `providers list` of 0.3.0 printed 0 for every count, and `cluster status` printed 0 replicas and 0 MiB for each dead node.
Missing answers became protobuf's default instance, and each view had to remember the `complete` flag. Most did not.

| Option | Verdict |
|---|---|
| Fix only the views | A script that reads the API still gets zeros, such as one that waits for a drained node's `replica_count` |
| Null for every incomplete figure | Hides a backlog that the available partitions do report |
| **A lower bound while it is positive, and null otherwise** | Chosen. Metrics use NaN in the same way |

Siblings found by reading each aggregate: the workers, which only reachable nodes report; the time to drain; each chart's peak; and the scheduler's figures, which silently fell back to
one node's own while no issuer answered. An unreachable node's `replica_count` is its placement, which the metadata knows.
