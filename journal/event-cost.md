# What an event costs the nodes

## Problem
The floors against 0.3.0 were 1.3 times its uniform rate and its events for each CPU second, and 0.75 times its storm when every byte of a state changes.
The plan was to store payloads once outside the LSM tree, and to replace protobuf builders by resident mutable heads. **Both guesses were wrong:** the profile is flat, and their trials gained 3% and under 1%.
[wake-ups.md](wake-ups.md) has low load, and [hot-lane.md](hot-lane.md#priority-for-a-lagging-lane) the Zipf keys.

## Results
**The floors are missed in these runs.** One run each, on an idle machine, with the harness of the new build. The checker was stopped before its verdict.
They predate the last three kept changes (the lane filter, the followers' transfers and the gap), whose sum was not measured.

| Scenario | 0.3.0 | New | Ratio | Floor |
|---|---|---|---|---|
| `throughput --keys uniform --seconds 40`, events/s | 34,189 | 40,389 | 1.18 | 1.3 |
| The same: events for each CPU second, from 20 s of the hold | 2,980 | 3,560 | 1.19 | 1.3 |
| `throughput --keys zipf --seconds 25`, events/s | 6,630 | 8,527 | 1.29 | 1.4 |
| `deploy-production --state-change whole`, side by side: p99 in ms | 7,980 | 6,480 | 0.81 | 0.75 |
| The same: the nodes' CPU seconds | 58.4 | 51.7 | 0.89 | 0.75 |

## Method
- Figures in µs and CPU seconds are from an otherwise idle machine with 32 AMD EPYC vCPUs. [compare_variants.py](experiments/event-cost/compare_variants.py) runs two clusters side by side, on 12 cores each, and checks no promise.
  Each figure is one run. One build repeats within about 3% at a fixed rate, and within 10% in the storm. The switches are in [switches.patch](experiments/event-cost/switches.patch).
- Percentages are shares of the nodes' samples in async-profiler, on a 32-vCPU Intel machine that other work kept busy. They are the only figures for a small change by itself.

## The profile beside the roofline
Uniform keys, µs for each event, summed over the cluster. A minimal cluster needs 71 to 101 in all.

| Threads | 0.3.0, at 28,000/s | The build of these results, at 30,000/s |
|---|---|---|
| Event loops | 209 | 200 |
| Memtables and the scrub | 21 | 19 |
| Flushes and compaction, in the first minute | 23 | 19 |
| Peer network and log | 25 | 27 |
| Compiler, collector and the rest | 28 | 25 |
| Workers | 62 | 47 |

The loops' small gain is a net figure: admission, the lane index and fair sharing arrived at the same time. On the loops, the kernel's sockets and polling take about 12% of the nodes,
applying 15%, the append's request 8%, the provider call 8%, dispatching 7% and encoding the entry 2%. No Java method has 2% by itself.

## Kept

| Change | Its own gain | What it costs |
|---|---|---|
| A head has its greatest event id | The id's read: 4.5% to 0 | Nothing is gained for random ids, or for a stream that began before feature version 3. **The load generator's ids ascend** |
| A parsed head has its newest record and its encoded keys | Parsing stored values was 2.7%, and finding them in the buffer 0.9%. Only heads are still parsed, for 0.6% | Up to half of the 4 MiB for parsed heads |
| Change sets reach RocksDB through a direct buffer | The stores' threads: 21.3 to 16.1 µs, together with the next row | 16 KiB for each store |
| A snapshot waits for 8 s or 32 MiB, so that it also misses a burst | Flushes and compaction: 22.9 to 16.4 µs | A restart reads up to four times as much log. The flush after 5 s still bounds what it applies |
| A burst's last write buffer stays readable | The event's two reads in the storm: 2.5% to 1.0% | A second buffer on a busy leader. None in a small heap |
| A head has a filter of its lanes | Linking an obligation, in the storm: 2.6% to 1.2% | 10 bytes in a head with open obligations |
| Followers [get their changes in time](#followers-that-fell-back-to-applying) | Applying on followers, in the whole-state storm: 5.3% to 0.9% | A second change set in the heap during a transfer |
| A large entry is followed by a gap of up to 10 ms | With a similar rule, the peer network and the log: 31 to 24 µs. The loops gained nothing | Up to 10 ms for each commit, above about 7,000 commands a second on a partition |
| No Java streams, digest lookup, second parse or new JSON factory for each event | They were 2.5% together. Not measured after | |

### Followers that fell back to applying
In the storm, followers applied entries themselves. I guessed twice before I logged the reasons. One profile each:

| Step | Share of the nodes |
|---|---|
| Before | 5.3% |
| The guess: followers overflow their 12 MiB or time out. So a leader flushes after 6 MiB of entries, and a follower waits 8 s | 12.4% |
| The guess: one part for each round trip is too slow. So a message has one part in flight for each MiB | 9.2% |
| The log: a flush during a transfer sent only its indexes, which overtook the transfer and spoiled both. So one message may wait behind another | 0.9% |

The first two steps stay, because overflows still occur, but they were not measured again with the third.

## Lost

| Option | Measured | Why not |
|---|---|---|
| Blob files for states over 1 KiB | Whole-state storm: stores, flushes and compaction 6.3 to 4.6 CPU s, the nodes 50.6 to 48.9 | 3%. A node of 0.3.0 does not install blob files from a snapshot, the scrub's verification does not read them, and erasure would need their collection. Blob files and a segment for records [had lost before](storage-layout.md#six-layouts) |
| Every head stays parsed | Loops 200 to 194 µs and the collector 6.8 to 8.0, so the nodes 289 to 288 | No gain. Mutable heads would also save their builders, which are 0.6%, so they were not built |
| Uncommon traps on | 301 to 282 µs. The storm's nodes: 43.5 to 52.8 CPU s | The storm matters more |
| Traps on, with a limit of 1 | 290 µs, and 51.8 s | The same |
| Traps on, and default inlining | The loops 212 to 185 µs, but the compiler 9 to 24. The storm: 67.6 s | The same |
| [Capturing lambdas as classes](experiments/event-cost/DesugarLambdas.java). Without traps, each allocation of one is a native call | The profile promised 3.3%. Measured: 289 to 287 µs | 1% does not repay rewriting bytecode |
| Two event loops instead of four | 308 to 289 µs | Six loops cannot use the 8 cores that the highest rate needs |
| Netty's epoll transport; its pooled allocator | 289; 296 µs, against 284 in the run before | Within the noise |
| Ordinary object headers, and non-temporal prefetch for allocation | 290 µs against 289 | No gain |

Not built:

- **No key for an ascending id.** It would save one of five keys. But the ids of trimmed events have to outlive their records.
- **Table files instead of memtables.** RocksDB's Java API cannot ingest into three column families atomically, and records that are ahead of the applied index would change a replay.
- **Change sets that refer to the bytes of deferred entries.** Sending and receiving changes is about 4% of the whole-state storm, and only the states in them would go.

## What is left
An event passes a loop five times, milliseconds apart, and each pass starts with cold caches. Halving its cost needs less code on that path, not a faster store: a hand-written codec for commands and records,
and HTTP exchanges without general-purpose parsers. In the whole-state storm, a fifth of the nodes' time is the compiler and the collector, and another fifth is RocksDB's writing on three replicas.

## The harness
In the storm, three mock threads used 7.5 CPU seconds, which would bound it at 2.5 s. The mocks and the load generator now have up to six threads each, and BoringSSL.
The mocks then used 6.0 to 6.6 s. BoringSSL at first chose a post-quantum key exchange, whose second half cost the nodes 1.3%, so both sides now offer only the JDK's groups.
At a steady rate the mocks use 38 µs for an event, of which 45% is the kernel. Their parsing is 13%, and stays as it is.
