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

There was no time for a second round, and DBOS was not run, so its figures left the manual.

## Third series: `b7a0edaa`, AMD EPYC

| Scenario | 0.4.0 | 0.3.0 | Steal |
|---|---|---|---|
| `noisy-neighbor`: worst p99, `retry_share` | 205, 0.075 | | 62 |
| `overload`, of 30,687 events/s: single, batched, effect p99 | 0.908, 0.98, 2,245. No timeout or moved leader | | **633** |
| `throughput --keys both --seconds 20`: uniform, for each CPU second, Zipf | 27,312, 2,683, 7,144 | 30,050, 2,705, 5,901 | **66**; 7 |
| `node-kill`, side by side | 260 | 219 | 8 |
| `deploy-quiet`, side by side: p99, and that before the kill | 363, 139 | 1,209, 949 | 34 |
| `deploy-blocking`, side by side | 1,036 | 1,082 | 20 |

The p99 of each noisy case: hanging targets 9, throttled target 7, slow calls 55, the same origin 47, fan-out 205, failing targets 158, large events 72, large replies 31, emit loop 11, stalled connections 63, hanging processor 8.
The checker left 100,004 records of the emit loop, 1,088 large events and 16 records of the stalled case unchecked. In `deploy-quiet`, one event of each build had no request.
The steal may have lowered the rate that `overload` searched, which is the denominator of its ratio.

I had guessed 9 minutes for `noisy-neighbor`. It took 11, and five later jobs of this series did not start.

## On a busy machine

A 32-vCPU Intel machine with a load average of 60 to 180. The build was `fe72a352`, and `1cc553a0` from the tracing rows on.

| Scenario | 0.4.0 | 0.3.0 |
|---|---|---|
| `soak`: node and worker memory, append p99, effect p99 | 1.02, 0.99, **1.72**, 1.08 | |
| `gray-failure`: `effect_max_ms`, `unreachable_max_ms` | **12,523**, 3,331 | |
| `long-history` | 1.19 | |
| `node-rebuild`: time, append p99 | 79,014, 141 | |
| `growth`: ratio, append p99 meanwhile | **0.64**, 17,400 | |
| `throttle`: utilization, share, recovery | 0.926, 0.004, 2,000 | |
| `large-backlog` | 788, with 2,438 MiB resident | |
| `backlog`: utilization, first request, quiet p99, share of 429 | 0.973, 5,461, 228, 0 | 0.956, 7,930, 1,541, 0 |
| `retention`: disk, append p99 | 1.00, **469** | |
| `footprint`: `node_rss_mib` | 1,054, 1,000 | 968, 959 |
| `footprint`: `host_bytes` | 505, 587 | 439, 490 |
| Events for each CPU second at 3,000 events/s, tracing off | 712, 692, 724 | |
| Alternately, every event traced by the nodes | 682, 624, 695 | |
| `restore --history-events 300000` (2.4 GB): recovery, lost window, manual | 45,212, 92, 0 | |
| `gray-failure --faults cpu_starvation` | **10,245** | |
| `rolling-deploy` | 87 | 50 |
| `growth`, again: ratio, append p99 meanwhile | 1.16, 2,423 | |

- In `soak`, the append p99 of a minute jumped between 7 and 590 ms, and was under 10 ms in six of the last eight minutes. That looks like the other load and not like drift, but the ratio misses its floor.
- In `gray-failure`, only the starved metadata leader missed. Its one core also ran other programs, so the fault was harsher than defined. The next worst case took 4,778 ms. It was not run on an idle machine.
- The two `growth` ratios show only that the machine's load changed between their halves. Before the first one grew, its cluster was already saturated.
- A node's resident memory is 4 to 9% above 0.3.0 in these two pairs and in two earlier ones, and `host_bytes` is higher in all four. That is no noise, and its cause was not found.
- The full `restore` needs more disk than that machine had free.

### Bytes and requests

| Load, on three nodes | Disk on one replica | Written to the archive, with snapshots | PUTs and reads a second |
|---|---|---|---|
| Balsa for an hour | 2,355 MiB for a million events | | |
| Balsa for 10 minutes, with the archive | | 1,593 MB for 310,200 events | 28.5, 3.3 |
| 256-byte events with an effect, 4,170 a second for 5 minutes | 533 to 570 MiB for 1,431,000 events, and 1,010 MiB of log | 1,456 MB | 29.2, 7.5 |

The restore of 2.4 GB read 20.8 GB in 13,022 requests.

## Last series: `1cc553a0`, AMD EPYC

Each row's runs are in order, and 0.3.0 ran first in each pair.

| Scenario | 0.4.0 | Its steal | 0.3.0 | Its steal |
|---|---|---|---|---|
| `deploy-production` | 4,082, 2,809, 2,610 | 22, 0, 0 | 5,666, 4,977, 4,906 | 30, 0, 0 |
| Its slowest stream | 4,147, 2,948, 2,638 | | 5,791, 5,025, 4,940 | |
| Its nodes' CPU s | 32.4, 22.3, 19.9 | | 42.8, 40.5, 38.8 | |
| With `--archive`, after each pair | 4,025, 2,607, 2,680 | 28, 0, 0 | | |
| With `--state-change whole` | 4,955, 3,893, 3,493 | 47, 2, 0 | 5,028, 4,859, 4,978 | 54, 0, 0 |
| `full-restart` | 9,553, 9,286 | 0, 0 | 15,197, 9,687 | 40, 0 |
| `resident-deploy` | 15,395 | 0 | 18,944 | 0 |
| `throughput --keys uniform --seconds 20`, and for each CPU second | 41,940, 3,753 | 0 | 38,274, 3,333 | 0 |
| `deploy-storm` | 2,453 | 0 | | |
| `latency`, side by side: p50, p99, cores | 2.59, 5.99, 1.386 | 1 | 2.82, 5.47, 1.783 | 1 |
| The same again | Stopped during its check, at the series' time limit | 22 | 2.84, 5.48, 1.793 | 22 |
| `latency --archive`: p50, p99, cores | 127, 190, 1.533 | 0 | | |
| `rolling-deploy`, beside it | 54 | 0 | | |

The baseline `1443928` took 4,043 in `deploy-storm`, so this release takes 0.61 of its time. That run has no valid result: today's checker found four `RATE_LIMIT` violations in the baseline. They were not examined.

The defaults took 15,395 in `resident-deploy` here and 17,902 in the second series, both without steal. So the 9% of the larger heap is within the noise.

## What the manual takes

- The three `deploy-production` rows are of the last series. With the first series' pair too, the plain ratio would be 0.65 instead of 0.56. Both miss 0.55.
- `full-restart` has the first series' pair and the last two. Its 0.87 flatters the release, because the pair without steal gives 0.96.
- `resident-deploy` has the only pair without steal. Three pairs were planned.
- `hot-stream` was slower in both pairs (47 against 35 at an earlier commit, and 50 against 42), while its catch-up was 13 to 17% faster. Two pairs do not exclude noise, but a faster catch-up on the same thread would explain it.
- The TypeScript (`a34665f4`) and Python (`ad26092e`) storms, `throughput --archive` (`a34665f4`) and the full `restore` (`794cd8a7`) were not run again.
- `throughput` was held for 20 s and not for its 3 minutes. `load-curve`, `scale` and the large inputs were not run, so their old figures and the plot left the manual.
