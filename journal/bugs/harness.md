# Bugs in the launcher, the demo and the benchmarks

| Bug | Found by | Fix |
|---|---|---|
| A node could not listen on a port that had just been found free | The demo on a machine whose ephemeral ports start at 16384 | Free ranges are chosen below `ip_local_port_range` |
| 8% of the demo's obligations expired on two cores | The demo under `taskset` | C1 alone below 6 cores; see benchmark-method.md |
| The checker would call an earlier run's effects unrecorded, on a cluster that outlives a run | Reading the checker | On an existing cluster, it skips log entries for streams without the run's prefix |
| On an existing cluster, the storm began before the deploy command had killed the workers, which then processed it | A timeline with the first effect at 43 ms | Separate kill and start commands; the storm waits for the first |
| A Zipf rate counted as sustained while its busiest lane fell behind | Probes that passed with a growing p99 | The backlog includes the age of the oldest event |
