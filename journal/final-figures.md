# The figures of release 0.4.0

The manual had figures from about twenty commits, some older than the consensus core. This entry lists every run that replaced them. The old tables are in `docs/performance.md` and `docs/sizing.md` of commit `fe72a352`.

*Steal* is the CPU seconds that the host withheld from the whole 32-vCPU machine during a run, set-up and checker included. Times are in ms. The checker ran every time.

## A correction for full-restart

[The zone-loss entry](zone-loss.md#floors-that-are-still-missed) gives 1.14 times 0.3.0 from one pair. Three later pairs at `fe72a352` had a median ratio of 0.99, with the C2 compiler using 32 to 38 CPU seconds. Their single figures were lost.

## First series: `0b6ea988`, AMD EPYC

| Scenario | 0.4.0 | 0.3.0 | Steal |
|---|---|---|---|
| `latency`, side by side: p50, p99, cores | 2.75, 6.25, 1.489 | 2.93, 5.79, 1.867 | 5 |
| `latency --archive`: p50, p99, cores | 128, 191, 1.741 | | 1 |
| `account-change`, beside it: slowest append, and that before | 19.4, 11.1 | | 1 |
| `full-restart` | 9,427 | 10,786 | 8; 0 |
| `resident-deploy` | 28,047 | 60,200 | **529; 2,206** |
| `hot-stream`, side by side: p99, catch-up | 50.0, 22,216 | 42.3, 25,550 | **347** |
| `deploy-production` | 4,606 | 7,815 | **43; 69** |
| `deploy-production --archive` | 3,053 | | 0 |
| `two-node-kill`: p99, repair | 563, 8,279 | | 0 |

The ratio of 0.47 in `resident-deploy` measures the host and not the builds.

## Second series: `3dab0d3f`, AMD EPYC

Eight attempts at the two storms that miss their floors, one run each. CPU seconds are those of the storm.

| `resident-deploy` | p99 | Nodes' CPU | Their event loops | Workers' CPU | Steal |
|---|---|---|---|---|---|
| Defaults | 17,902 | 180 | 111 | 20 | 0 |
| Nodes with `--threads=2` | 17,261 | 179 | 111 | 21 | 0 |
| Workers with `-XX:TieredStopAtLevel=4 -Xmn256m` | 16,938 | 174 | 110 | 24 | 0 |
| Nodes with `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4` | 18,286 | 188 | 106 | 20 | 1 |
| Nodes with `-Xmx4g -Xms2g -Xmn1500m` | 16,209 | 171 | 108 | 19 | 0 |

| `full-restart`, nodes' options | p99 | Nodes' CPU | Their event loops | Their C2 | Steal |
|---|---|---|---|---|---|
| Defaults | 11,595 | 115 | 46 | 37 | 79 |
| `-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000 -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000` | 11,596 | 115 | 69 | 13 | 58 |
| `-XX:CICompilerCount=2` | 10,949 | 110 | 58 | 21 | 32 |
| `-XX:+UnlockDiagnosticVMOptions -XX:+AOTReplayTraining` | 11,484 | 113 | 44 | 37 | 24 |
| `-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0` | 9,504 | 100 | 39 | 34 | 9 |

None was kept. The larger heap gained 9% in one run, for more memory on every node. In `full-restart`, the event loops lose what the compiler saves. The last row looks like a gain, but the defaults took 9,427 at the same steal in the first series.

| Peers, first round | Storm p99 | Restart p99 | Latency p50, p99 | Uniform/s | Zipf/s | CPU s for 1,000 | PSS, MiB | Steal |
|---|---|---|---|---|---|---|---|---|
| Surety | 2,329 | 304 | 2.45, 11.12 | 24,327 | 6,217 | 0.41 | 3,794 | 15 |
| Restate | 18,528 | 819 | 4.39, 15.89 | 3,245 | 975 | 2.86 | 3,089 | 96 |

Neither had a missing, repeated or reordered effect. The provider deduplicated 313 requests of Surety and 4 of Restate.
