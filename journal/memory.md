# A node's resident memory

## Problem
With the parallel collector and a heap of 1 to 2 GiB, a node under the Balsa workload grew from 930 to 1,360 MiB in 33 minutes and did not level off. The first guess was that the
old generation would be collected once the initial heap was full. The log showed otherwise: the collector expands it up to the limit first. The live heap is about 110 MiB.

## Options
`bench soak` on 8-core virtual machines, one run each, stopped after 4 to 14 minutes. RSS is in MiB, lowest to highest of three nodes. All but the first two G1 rows have `GCTimeRatio=3`.

| Collector | Initial heap, young generation | After 75 s | At the end | Observation |
|---|---|---|---|---|
| Parallel, fixed sizes | 512, 300 | 892 to 909 | 953 to 967 | Still growing |
| Serial | 512, 300 | 884 to 899 | 888 to 908 | Young pauses of 17 to 57 ms, against 4 to 12 |
| G1 | 256, up to 600 | 1,239 to 1,485 | 1,304 to 1,492 | The burst that activates the hosts expands the heap for good |
| G1 | 512, 300 | 1,207 to 1,214 | 1,218 to 1,240 | The same |
| G1 | 512, 256 | 997 to 1,094 | 1,020 to 1,236 | One node jumped by 235 MiB, at a pause caused by a humongous allocation |
| G1, shrinks above 50% free | 384, 160 | 771 to 994 | 745 to 777 | Flat once a marking cycle had run |
| G1, shrinks above 40% free | 384, 160 to 512 | 672 to 1,040 | 707 to 1,238 | One node expanded, and never shrank |
| G1, marking from 30% | 416, 224 | 736 to 807 | 978 to 1,016 | After an expansion, 30% is above the live heap, so no cycle follows |
| G1, marking from 15%, 4 MiB regions | 448, 256 | 786 to 926 | 806 to 824 | Flat |
| The same, trimming glibc's heap | 448, 256 | 746 to 753 | 775 to 793 | 30 MiB less |

G1 shrinks the heap only at the end of a marking cycle, so the threshold has to be below the live heap. Those cycles take 1 to 2% of a saturated node's CPU.

## What it costs
With the encoded write-back buffer (throughput.md), warm bursts ran at 26,500 and 27,000 events/s with the parallel collector, 25,400 to 27,300 with G1 and 25,200 with the serial one,
on a busy host. `deploy-storm` took 2,693 and 2,776 ms with G1 and 256 MiB of young generation, against 2,529 and 2,661. `full-restart` did not differ.

That young generation stopped saturated nodes on slow machines for 8 to 27% of the time. So the choice is the last row with an initial heap of 768 MiB, a young generation of 512
and marking from 10%. In one run each, that took the pauses of 22 bursts from 198 and 3.9 s to 113 and 3.2 s. It gives up the footprint goal of 768 MiB, which the last row about meets:
`SURETY_JAVA_OPTS="-Xms448m -Xmn256m"` returns to it.

## The full hour
The short runs hid a second source. In three hour-long runs with those flags, the live heap stayed at 100 to 120 MiB after the first minutes, but RSS rose by 3.6 MiB a minute, from 1,070 to 1,280 MiB,
and slowed only in the last five minutes. `smaps` put the growth in glibc's arenas. To tell RocksDB's cache from a leak, a fourth run had `--storage-memory-mib 48`:
all three nodes stayed between 1,082 and 1,108 MiB from the 10th minute to the 56th, when the run was stopped without its check.

The plan was a smaller default. But this load reads almost nothing from disk, so what filled the cache? A node flushes 24 column families every 5 s, and 3.6 MiB a minute is
12 KB for each of those files: about their filter and index blocks. RocksDB leaves the blocks of a deleted file in the cache until something evicts them.
Its option `uncache_aggressiveness` erases them. The value, 300, is the one that its documentation expects to become the default. No other was tried.

| `uncache_aggressiveness` | RSS of three nodes in minute 3 | In minute 17 | MiB a minute |
|---|---|---|---|
| 0 | 1,061, 1,060, 1,076 | 1,111, 1,111, 1,127 | 3.6 |
| 300 | 1,052, 1,057, 1,061 | 1,068, 1,069, 1,076 | 1.0 |

Those two ran side by side. In three full hours on `2bc6c33`, `node_rss_ratio` was 1.023, 1.014 and 1.022, against 1.11 before, and the cache keeps its 256 MiB. RSS still rose by
21 to 46 MiB from minute 5 to 60. That was not analysed. The candidates are the filters and indexes of 3.6 GB of live data, and dead blocks that the option misses, because it stops at the
first index partition that is not cached. The cache's size bounds both.

One hour of `b49eb52` on a virtual machine then had an `append_p99_ratio` of 2.05, above the floor of 1.5. Its windows were not kept, so the cause is unknown, and no change was aimed at it.
Three simultaneous hours of `539e126` on one machine each had 1.04. Their windows move together, so they are not independent samples of latency: in minute 48 all three had a p99 of
111 to 114 ms, against 5 to 11 in every other minute after the warm-up. A stall of the shared machine would explain that, but so would an event that comes at a fixed age of the cluster.
An hour of `a866b69` had 8 ms in that minute and at most 22 ms in any, which points to the machine.

## The heap for each host
`bench footprint` had a `host_bytes` of 1,894 against a goal of 512. The guesses were the workers' state cache and the head cache. Both were wrong: a worker's heap grows by 0 to 1 byte
for each host, because it caches no small state. The nodes' heap dumps were then attributed to the nearest owning field.
The table has one node's growth in MB over 60,000 activations, from one run each. With three nodes, 1 MB is 50 bytes of `host_bytes`. All runs here had three cores in total.

| Owner | Before | After | Grows with | Bound |
|---|---|---|---|---|
| Write-back buffers (`EncodedChanges`) | 31.1 | 16.2 | The write rate | A flush at 8 MiB for each replica |
| Encoded heads, on the leader only | 3.3 | 3.3 | Streams: 166 bytes each | 8 MiB for each partition |
| The log's newest entries | 1.0 | 3.8 | The batch size, which varies between runs | 64 entries or 512 KiB for each replica |
| JRaft's recycled send buffers | 1.2 | 1.1 | The batch size | Not examined |
| Parsed heads | 0.4 | 0.2 | Active streams | 512 KiB for each partition |
| Other, such as HTTP connections and deferred entries | 3.3 | 1.0 | | |

So the metric is mostly the buffers for 4,000 activations a second, divided by 60,000. A second 60,000 hosts added 350 and 217 bytes each before the changes, and 142 after.
The metric keeps its definition. The dumps showed two kinds of waste:

1. **Two large buffers for each replica.** The second is needed only while RocksDB takes the first, but they alternated, so both grew to five seconds of writes. Now the changes
   that arrived during the write move back to the larger arrays. In four alternating pairs, `host_bytes` was 1,748, 1,785, 1,761 and 2,277 before, and 1,388, 1,237, 1,278 and 1,592 after.
   Those runs included the next change, which has no effect under load. In a microbenchmark that moves 5% of 20,000 keys, a put took 113 to 158 ns before and 94 to 131 ns after.
   It allocated 80 bytes in seven of eight runs, and 248 in one of the new code. The arrays' sizes are deterministic, so that was probably escape analysis.
2. **An idle partition kept the buffers of its last burst**, because their capacity decayed only with flushes. Now a flush interval without an entry counts too. After 120,000 activations
   and an idle minute, the heap of all processes went from 182 to 183 MB before, and from 167 to 105 MB after, in one run each.
   Growing from the minimum to 3 MB again costs a replica 2.3 to 3.7 ms of CPU in the microbenchmark. `deploy-storm` was not run: its partitions are never idle.

Not tried: a follower could allocate its buffer for each installation and retain none, which would save up to two thirds of the first row. Under saturation those arrays would be humongous
allocations, which the reuse exists to avoid. It would still miss the goal, as the other rows alone are about 460 bytes.

The pairs above ended after the activations. One whole run of the new code, with `--seconds 20`, had a `host_bytes` of 1,627 and a `node_rss_mib` of 1,103.
No gain in resident memory is expected, since the live heap is far below the initial heap either way.

Three runs of `a866b69` on 12 cores had a `host_bytes` of 1,052, 1,043 and 985.
