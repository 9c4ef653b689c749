# The figures of release 0.5.0

Every run that compared the speed work with release 0.4.0. Both builds ran alternately under the newer harness, with the checker on, and no run had a violation. Times are in ms.
*Steal* is the CPU seconds that the host withheld from the whole machine during a run, set-up and checker included. The machines had 32 AMD EPYC vCPUs and ran nothing else.

## Storms and throughput

| Scenario, commit | 0.5.0 | Its steal | 0.4.0 | Its steal | Ratio of the medians | Floor |
|---|---|---|---|---|---|---|
| `deploy-production`, `0f2df23a` | 2,436, 2,481, 2,375 | 4, 14, 1 | 3,162, 4,063, 2,917 | 51, 18, 0 | **0.77** | 0.75 |
| The same, `760226cd` | 2,048, 1,941, 2,714 | 1, 1, 3 | 3,243, 2,633, 2,608 | 0, 0, 2 | **0.78** | 0.75 |
| With `--state-change whole --archive`, `760226cd` | 3,467, 3,020, 3,509 | 1, 2, 1 | 5,345, 3,556, 3,942 | 1, 0, 2 | **0.88** | 0.75 |
| `deploy-processors`, `760226cd` | 2,304, 2,078, 2,375 | In the row above | [169,115 in one unchecked run](head-reads.md) | | | 5,000 |
| `resident-deploy`, `6beacec1` | 17,740, 12,162, 13,447 | 49, 1, 1 | 21,892, 17,356, 15,087 | 110, 1, 1 | **0.77** | 0.75 |
| `throughput --keys uniform --seconds 20`, `6beacec1`: events/s | 29,733, 40,193, 34,877 | 283, 23, 79 | 17,340, 36,906, 30,894 | 510, 9, 73 | 1.13 | |
| The same: events for each CPU second | 3,085, 3,550, 3,141 | | 2,178, 3,124, 2,846 | | **1.10** | 1.25 |

The host's speed varies even without steal: the load generator, which is the same program in every run, used 4.3 to 6.8 CPU seconds in the second series. One of its pairs has a ratio of 0.63, and another 1.04.

Each change's own gain is in [heads](head-reads.md), [effects](effect-cost.md), [the store](store-cost.md), [workers](worker-cost.md), [admission](stable-under-load.md) and [leaders](saturated-or-sick.md).
Most of those figures are single runs or shares of a profile, on a busy machine where one build varied by 20% or more.

## `zone-loss`

Six virtual machines with 8 AMD EPYC vCPUs, four generators, and phases of 60 s. The runs are in their order, on the same machines, except that one node of the lost zone was replaced after the first. A figure is that of the worst generator.
The lost zone was stopped, and also cut off from the network: within seconds, but after 27 s in the first run. Steal is in cores: the worst node before the loss, the worst survivor after it, and the mock providers.

| Build | Steady append p50, p99 | Resume p99: deploy, zone, second deploy | Its last stream | Append p99: zone, second deploy | Backlog, s | Redundancy, s | Expired | Steal | µs for an event: nodes, workers |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 19, 175 | 5,056, 7,424, 9,916 | 10,829 | 7,416, 8,218 | 2.5 | 54 | 0.29% | 0.2, 0.0, 0.4 | 313, 40 |
| `8da8bcfc` with the changes to admission | 22, 186 | 2,812, 6,689, 2,318 | 2,417 | 1,564, 688 | 0.8 | 74 | 0.21% | 2.4, 0.1, 0.7 | 284, 32 |
| 0.4.0 | 17, 166 | 3,239, 9,709, 9,494 | 10,483 | 8,355, 71,419 | 12.4 | 66 | 0.31% | 0.4, 0.6, 0.3 | 312, 40 |
| `5e6ab256` | 26, 139 | 2,844, 7,575, 2,955 | 7,540 | 3,383, 3,259 | 2.3 | 75 | 0.32% | 0.3, 0.1, 0.4 | 293, 32 |
| `5e6ab256` | 26, 137 | 3,006, 8,155, 3,703 | **58,707** | 3,260, 1,493 | 2.1 | 75 | 0.53% | 0.3, 0.3, 1.2 | 290, 31 |
| `5e6ab256` | 16, 139 | 2,456, 6,206, 2,902 | 3,444 | 2,905, 1,897 | 1.1 | 83 | 0.26% | 0.5, 0.3, 0.6 | 284, 30 |
| 0.4.0 | 13, 156 | 2,584, 7,625, 7,150 | 9,559 | 3,998, 7,776 | 1.8 | 56 | 0.27% | 0.4, 0.1, 0.2 | 294, 39 |

The floors of this release were 250 ms for the steady appends, 10 s for the second deploy and 5 s for the backlog, and all three runs reach them. The manual keeps the scenario's own, stricter floors.

**These hosts withheld far less than in [the runs of 0.4.0](zone-loss.md#the-three-final-runs),** whose second deploys took 59 to 96 s. On them 0.4.0 itself takes under 10 s, so the gain is threefold and not thirtyfold. Only the second deploy, the steady p99 and the appends after the loss are better beyond the runs' ranges, and redundancy returns 20 s later. The builds did not strictly alternate.
The 58 s are probably [a bug that was fixed afterwards](bugs/busy-stream-never-gets-a-connection.md). No run of the final build had a survivor with much steal.

## Scenarios that should not get worse

At `dc9c994b`, each beside another cluster on the same machine.

| Scenario and field | 0.5.0 | 0.4.0 |
|---|---|---|
| `hot-stream`, both builds at once: p99 | 40.8, 47.5, 45.1 | 45.6, 47.7, 33.5 |
| Its median | **13.4, 13.2, 10.7** | 7.7, 7.9, 9.8 |
| Its p99 after the catch-up | **10.5, 12.2, 12.3** | 8.7, 10.3, 10.4 |
| Its catch-up | 12,865, 13,458, 13,704 | 15,863, 16,345, 16,428 |
| `latency`: p50, p99, cores | **3.52, 8.48, 1.67** | 3.18, 7.48, 1.54 |
| `node-kill` | 284 | 333 |
| `footprint`: node's MiB, bytes for a host | **1,124, 773** | It did not finish in the time allowed. Its own runs had 1,000 to 1,054, and 505 to 587 |
| `gray-failure --seconds 15`, all faults with the lossy link: slowest effect, and with an unreachable provider | 4,243, 4,307 | |

The bold figures are worse, and none is traced. The single runs had `gray-failure` beside them, whose load differed between the builds.

Alone on the machine, with steal under 6 s:

| Scenario, commit | 0.5.0 | 0.4.0 |
|---|---|---|
| `deploy-storm`, `dc9c994b` | 1,822 | 2,527 |
| `full-restart`, `0c011da1` | **11,142, 9,662, 10,343** | 9,484, 9,855, 9,868 |
| `growth --seconds 10 --rate 5000`, `0c011da1`: append p99 while replicas move, and `rate_ratio` in another run | 133; 1.00 | Not printed; 1.00 |
| A repeated wait behind 10,000 and 1,000,000 records, which now [uses range scans](waits.md) | 31, 1,266 | 56, 4,687 |

`full-restart` is 5% slower by its medians, and the ranges overlap. A larger write buffer leaves more entries to apply, but that was not measured.

Not compared with 0.4.0: `overload`, `noisy-neighbor` and `footprint`. Not run: the erasure, which is unchanged, the wait at ten times that size, and `deploy-storm` against `1443928`.
