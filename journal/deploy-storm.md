# The deploy storm

## Problem
At the baseline, `deploy-storm` took 3,535 to 4,449 ms at p99 on a quiet machine and 5,279 ms beside another benchmark, against a floor of 4,000 and a
goal of 1,500.

## The timeline
After the changes below, in the median of three runs (p99 2,410 ms):

| From the kill | What happens |
|---|---|
| 0 to 500 ms | New workers start from their AOT cache. Nodes already acknowledge appends |
| 500 ms | The first effect reaches the provider |
| 1,790 ms | 99% of the appends are acknowledged. They have shared the cores with commits and effects since 500 ms |
| 1,930 ms | Half of the streams have resumed |
| 2,430 ms | The last one has |

The same burst without a kill, sent a few seconds earlier on colder code, takes 2,540 ms. So the kill costs nothing that can be measured, and the storm is a
throughput test: three nodes use 23.4 CPU seconds and two workers 3.6, and 27 CPU seconds over 12 cores is 2.25 s.

## The first profile of a node in the storm
On a slower 8-core machine: JIT compiler 34%, event loops 35% (RocksDB reads 15%, of which stream heads 10%), sorting and writing change sets 14%, garbage
collection 6%, all Raft threads 5%. The guess had been Raft entries and worker start-up. Both were wrong.

## Each change
Single runs vary by about 15%, so smaller differences are noise. Rows in one group ran in one sitting. Groups 1, 3 and 5 shared the machine with a second benchmark.

| Group | Configuration | p99, ms | CPU s of one node |
|---|---|---|---|
| 1 | Before the baseline: G1 from a 256 MiB heap, workers with C2 | 6,456 | 18.0 |
| 1 | Workers with C1 only (7.7 to 2.5 CPU s each). In the baseline | 4,699 | 14.8 |
| 1 | + the parallel collector, 1 GiB at the start, huge pages | 3,580 | 12.2 |
| 1 | + less inlining | 3,517 | 10.2 |
| 1 | + 6 partitions instead of 12. Not kept | 4,331 | 12.5 |
| 1 | Nodes with C1 only. Not kept | 6,903 | 17.4 |
| 2 | The parallel collector and less inlining | 4,277 | 12.7 |
| 2 | The same with G1 instead | 3,588 | 11.0 |
| 2 | The parallel collector + a cache of stream heads + comparing keys by a cached prefix. These two were not measured apart | 3,180 | 10.3 |
| 2 | + a write-back buffer of 49,152 changes instead of 16,384 | 2,940 | 9.2 |
| 2 | The cache, with the node's AOT cache as well. No gain on a node that has run for 20 s | 3,919 | 11.6 |
| 3 | G1, less inlining, flushing after 5 s | 3,683, 2,990 | 11.0, 9.1 |
| 3 | + no uncommon traps | 3,663, 3,301 | 10.4, 9.3 |
| 3 | + the parallel collector | 2,983, 3,367 | 9.0, 10.0 |
| 3 | + the larger buffer. Kept, at 32,768 | 2,902, 3,035 | 7.9, 8.6 |
| 3 | Default inlining, the parallel collector, no uncommon traps | 3,739, 3,525 | 11.5, 10.8 |
| 3 | Far less inlining | 3,464 | 9.7 |
| 4 | All event loops running (see scale.md), 4 compiler threads | 2,841, 2,823, 2,600 | 9.3, 8.4, 8.2 |
| 4 | 2 compiler threads. Kept, because it shortens a full restart by far more (recovery-tuning.md) | 3,467, 3,055, 2,969 | 11.0, 9.8, 9.6 |
| 5 | 2 or 4 event loops, 6 or 12 partitions | 3,333 to 8,969 | discarded: the host withheld the CPUs for 1,075 s in all |
| 6 | Baseline, alternately with the next row | 4,449, 3,535, 3,587 | 15.4, 11.7, 11.7 |
| 6 | With all kept changes | 2,495, 2,410, 2,379 | 8.7, 7.7, 8.3 |

The head cache, the larger buffer and less inlining are clear gains in CPU. The choice of collector and the trap limits are within the noise, and were kept on
the strength of the best combination only.

## What it costs elsewhere
- Steady throughput did not gain: 2,183 events per CPU second at the baseline and 2,171 now. Buffered changes live for seconds, so at full load about
  57 MB/s is promoted, and a full collection of about 200 ms follows every 30 s.
- The parallel collector fills the old generation before it collects it. At 417 events/s a node's resident memory grew from 930 to 1,360 MiB in 30 minutes,
  and was still growing when that run was stopped. The heap limit of 2 GiB bounds it. [memory.md](memory.md) replaced that collector.

## Between here and 1,500 ms
The goal needs 18 CPU seconds in all, or 360 µs an event, against 540 then and 460 in the steady state. Workers take 500 ms to start, which appends can fill.
The steady profile of a node is flat: applying commands 23% (a quarter of it the deduplication lookup), the Raft threads 17%, writing change sets 10%,
garbage collection 9%, provider calls 6%, HTTP 6%, flush and compaction 5%. Every replica applies every command, so the largest single step would be to
replicate the leader's change sets instead of commands, which [throughput.md](throughput.md) then did. 6 partitions instead of 12 gave 2,643 against 2,083 events per CPU second in one
short run, but would stop a cluster from growing past 6 busy nodes.

## After followers stopped applying commands
Alternately on an idle machine of another host, where `baseline` is slower than above.

| Build | p99, ms | CPU s of three nodes | `latency` p50, ms | `latency` p99, ms |
|---|---|---|---|---|
| `baseline` | 4,945, 4,882, 3,993 | 51.0, 50.3, 39.7 | 2.91, 2.69, 3.34 | 5.09, 5.81, 5.80 |
| `05edb89` | 2,483, 2,434, 2,866 | 24.2, 24.2, 28.0 | 3.17, 2.89, 3.76 | 5.58, 5.17, 6.78 |
| The same with the node's AOT cache | 3,116, 3,131, 3,200 | 31.9, 31.8, 32.9 | | |

The followers' change with the encoded buffer took the storm from 4,395 to 3,413 ms, in one pair on a busy host. Warm nodes carry 50,000 events in about 1.3 s, so what is
left above the goal is code that has run for only 20 s, and the workers' start. The median latency was 0.2 to 0.4 ms worse than `baseline` in each pair. The cause was not looked for.

## Later commits
Two more sittings, alternately. Every run of the third pair of the second used about 43% more CPU time, presumably because of its host.

| Build | p99, ms | `latency` p50, ms | `latency` p99, ms |
|---|---|---|---|
| `baseline` | 4,333, 3,464, 3,923 | 2.93, 2.65, 2.70 | 5.31, 4.76, 4.78 |
| `2bc6c33` | 2,572, 2,633, 2,430 | 2.76, 2.96, 2.82 | 4.76, 5.44, 5.04 |
| `baseline` | 4,479, 3,757, 7,458 | 2.89, 2.93, 4.63 | 5.72, 5.15, 10.57 |
| `b49eb52` | 2,407, 2,585, 2,787 | 2.81, 3.22, 4.77 | 5.20, 6.03, 9.72 |

| Build | `deploy-quiet`, ms | `rolling-deploy` | `node-kill` | `full-restart` |
|---|---|---|---|---|
| `2bc6c33` | 290, 273, 274 | **224**, 32, 32 | 359, 276, 273 | **11,094**, 8,390, 8,110 |
| `b49eb52` | 263, 793, 878 | 42, 34, **319** | 300, 511, 550 | 8,441, 7,239, **12,562** |

In each sitting, one run missed two floors. In the first, its vCPUs waited 404 s for the host, against at most 20 in the others.

`a866b69`, alternately with `baseline`, while a soak ran on other cores. Latency follows the steal time, not the build.

| Build | p99, ms | `latency` p50, ms | `latency` p99, ms | Steal time of those runs, s |
|---|---|---|---|---|
| `baseline` | 4,377, 4,653, 3,539 | 3.60, 3.47, 4.00 | 6.81, 6.74, 19.30 | 15, 11, 184 |
| `a866b69` | 2,289, 2,278, 2,311 | 4.36, 2.60, 4.06 | 11.20, 4.61, 17.18 | 50, 0, 140 |

## Promoting objects sooner

Each node has two to five young collections in the storm, of up to 234 ms. `-XX:MaxTenuringThreshold=1` copies a survivor only once before promoting it. At `a866b69`, alternately:

| | p99, ms |
|---|---|
| Default | 2,534, 2,721, 2,605, 2,638, 1,824 |
| Threshold 1 | 2,440, 2,324, 2,385, 2,547, 2,247 |

It won four of five pairs, but the means differ by 3%, and the fastest run had the default. In one sustained hold each at 26,000 events/s, it gave 2,769 events for each CPU second
against 2,810. Not kept. A second hold with each setting failed on a gap of 11 s, in minutes in which the machine's wall clock, which the benchmark reads,
stepped ahead of its monotonic clock by 38 s in all.

## On a slow host

`36ca2d8` missed several floors in one sitting, so it ran alternately with earlier builds. The earlier build always ran first. All runs had zero violations.

| Figure | Earlier build | Its runs | `36ca2d8` |
|---|---|---|---|
| `deploy-storm` p99, ms, beside other benchmarks | `baseline` | 5,718, 5,931, 5,508 | 3,168, 3,792, 4,004 |
| The same, later, with at most 1 s of steal time | `a866b69` | 2,403, 2,348, 2,845 | 2,124, 2,297, 1,871 |
| `latency` p50, ms | `baseline` | 5.11, 5.24, 9.07 | 6.24, 5.18, 5.54 |
| `latency` p99, ms | `baseline` | 8.15, 11.65, 20.64 | 15.41, 9.16, 12.10 |
| Steal time of those, s | | 9, 34, 153 | 81, 27, 38 |
| `throughput`, events/s | `baseline` | 17,306, 18,588, 20,998 | 26,603, 32,305, 18,316 |
| Steal time of those, s | | 131, 104, 426 | 252, 10, 600 |
| `rolling-deploy`, ms | `a866b69` | 211, 136, 75 | 133, 83, 102 |
| `full-restart` p99, ms | `a866b69` | 12,267, 11,220, 9,297 | 13,187, 11,765, 10,698 |

Earlier builds missed the floors too. **But `full-restart` was 0.5 to 1.4 s slower in every pair, which may be a regression.** It was not isolated. Two waits of 1 s are new:
the balancer's after a node becomes unhealthy, and that of rate-limited providers after a start. The measured provider has no limit, so test the balancer's first.

Two hours earlier, with 107 to 156 s of steal time a run on an otherwise idle machine, `latency` had a p99 of 26.1 and 23.6 ms at `baseline`, and 28.5 and 23.8 at `a866b69`.
`deploy-quiet` took 369 and 583 ms at `539e126`, and 396 and 372 at `a866b69`, so its suspected rise does not show. Its p99 before the kill ranged from 26 to 1,149 ms.

## `52c2ca0` against `baseline`

All runs had zero violations. The storms and `latency` ran alternately on an otherwise idle machine. The two builds ran `throughput` side by side, and swapped cores for the second round.

| Figure | `baseline` | `52c2ca0` |
|---|---|---|
| `deploy-storm` p99, ms | 5,785, 6,311, 5,867 | 3,354, 3,020, 2,841 |
| `latency` p50, ms | 4.08, 5.15, 4.68 | 4.56, 4.89, 4.84 |
| `latency` p99, ms | 6.54, 9.80, 6.84 | 6.90, 7.25, 7.33 |
| `throughput`, events/s | 17,251, 17,365, 18,483 | 26,061, 25,324, 28,930 |

The storms of `52c2ca0` had 2 or 3 s of steal time, and still took 0.9 s longer than the 2.1 s above. So steal time was the wrong measure of a quiet host.
`baseline` was as slow as in the busy sitting. With TLS, `36ca2d8` and `52c2ca0` were [equal within their spread](tls-handshakes.md#with-enough-cpu).

## Did `full-restart` regress?

No regression shows once both builds have a new AOT cache. Each build's cache had been trained once, hours apart, and reused in every pair, so the pairs were not independent.

| Caches | Other work | `a866b69`, p99 in ms | Later build | Its p99 |
|---|---|---|---|---|
| The same two as above | Stress tests | 9,674, 10,870, 10,165, 10,724 | `36ca2d8` | 11,231, 21,223, 10,414, 11,225 |
| Trained one after the other | Stress tests | 12,691, 11,171, 13,081, 10,993 | `52c2ca0` | 12,103, 12,820, 11,275, 11,961 |
| Those again | None | 11,177, 12,260, 10,548 | `52c2ca0` | 10,838, 12,103, 10,107 |

With the old caches, the later build was slower in all seven pairs, and with the new ones in two of seven. `52c2ca0` also narrows the balancer's wait,
so these runs do not tell whether the cache or that wait was the cause. Both builds miss the floor of 10 s.
