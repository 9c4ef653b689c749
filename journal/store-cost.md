# The store, the log and the followers under load

Unless stated, a figure is one run on a 32-vCPU Intel machine whose other cores were busy. CPU seconds of one build differ by 20% there, so a small change is judged by its share of the nodes' samples in async-profiler.

## The problem
In `deploy-production`, the peer network, the log and the stores' threads took 15% of the nodes' time. [Counters](experiments/store-cost/counts.patch) on one node showed why:

| In the storm, on one node | |
|---|---|
| Flushes of its four leaders | 8, where one each would do |
| Heads written, for 50,000 streams | 75,000, and 11,000 more afterwards |
| Entries of `b`, `l`, `L` and `o` written, which the storm then deleted | 68,000 |
| Reads of open obligations and lanes that such a flush had moved to RocksDB | 30,000 |

At 100 times Balsa on separate machines, four survivors carried the rate for 40 s. They fell behind when their new replicas began to apply the entries since their snapshots, on the leaders' event loops.

## A burst stays in the write buffer
- A follower that installs changes buffers none, so a leader now fills two shares of the node's write buffers: 16 MiB or 65,536 keys. That needs a share of at least 4 MiB, and at most half of the node's replicas leading.
- A leader flushes after 9 MiB of entries instead of 6, because [followers no longer overflow](#followers-that-are-behind).
- A flush that is due after twice the entries of the previous interval waits another 3 s, once. A permanent load is not affected.
- The scrub waits while the partitions use 0.3 of a thread, for at most 10 s and at most twice the time that it has run. Each of its ranges also forced a flush.

| Share of the nodes in the storm | Before | After |
|---|---|---|
| Stores' threads: writes | 2.8% | 0.5% |
| Stores' threads: the scrub's digests | 1.2% | 0 |
| Sorting, sending and installing changes, on the loops | 1.3% | 0.3% |
| Point reads and scans | 5.1% | 4.0% |
| Peer network | 7.1% | 6.6% of a total that is a quarter smaller |

The first three changes were not measured one by one. **Most of this work is postponed, not removed:** the records and one version of each head are written after the burst.
What is removed are the second versions of heads, the index entries and the reads. A burst that exceeds the buffer gains less, and a steady load almost nothing.

The price: after a leader's crash, its successor applies up to 9 MiB of entries instead of 6, and a busy leader's buffers take up to twice the heap.

## Fewer fdatasync calls
Without change sets, the network and the log still took 10%. That is about 500 µs for each entry, whatever its size: three fdatasync calls, four messages and their wake-ups.

- A write of 2 to 256 KiB waits until 1 µs for each byte, and at most 6 ms, after the start of the previous fdatasync. So the entries of several partitions share one, and their acknowledgements share a frame. A smaller write ends the wait.
- It waits only while two groups have had such writes within 50 ms.

| In the storm | Before | After |
|---|---|---|
| Log writers: share, CPU seconds | 3.8%, 0.7 | 2.5%, 0.3 |
| Peer network | 6.6%, 1.0 | 5.3%, 0.7 |

**A longer gap after an entry lost.** That run also had 300 µs for each command instead of 150 (`GAP_NS_PER_COMMAND`), which would bind on a partition of `zone-loss`. Most entries of the storm reach the longest gap either way, and I did not measure its own gain.
It slowed `hot-stream --seconds 10 --history-events 100000`:

| Milliseconds in each run | `effect_p50_ms` | `effect_p99_ms` | p90 after the catch-up | `catch_up_ms` |
|---|---|---|---|---|
| Before | 9.3; 9.2 | 38; 40 | 4.5; 5.1 | 631; 678 |
| 300 µs, and a lone partition waits for its own previous fdatasync | 12.1 | 50 | 12.6 | 730 |
| 300 µs | 12.1; 10.4 | 35; 48 | 7.0; 4.0 | 734; 681 |
| **150 µs** | 8.1; 9.0 | 57; 52 | 3.9; 4.2 | 607; 633 |

The kept variant's p99 is worse in both runs. It covers only the 0.6 s of the catch-up, the builds also differ by a quarter of an hour of other commits, and I did not find the cause.

One pair of `latency --seconds 15` had a median of 2.25 ms against 2.16, and 1.41 cores against 1.31. The workers, which did not change, also used 7% more.

## Followers that are behind
In one storm and 50 s at 9,000 events/s, followers applied 75 MB of entries because they overflowed, 8 MB because the leader skipped a change set, and 13 KB because of elections. A new replica applied everything.

| Cause | Now |
|---|---|
| One entry too many was applied, and the change set in transit no longer started at the follower's index | At 7/8 of its limit, a follower takes no more entries from its log, unless it is elected, needs them for changes that it has, or has 12 MiB more in its log. My first version lacked that last rule: a replica drops appends behind a backlog of 16 MiB, so two followers with a smaller heap than their leader could have stalled its commits |
| A learner got no changes | It gets them from the start of its move |
| A follower kept two change sets, so one that was further behind could use none | It keeps the others in an unlinked file, of at most 1 GiB and for at most 5 minutes, if 2 GiB and the file's size stay free |
| After a transfer of leadership, the successor and the third replica applied everything since the last flush | The leader flushes first, and waits up to 500 ms for its successor to have the changes |
| A new replica of a cluster that still had its whole log got no snapshot, and applied every entry since the first. Elsewhere its snapshot was up to 16 s older than its first change set | It gets a snapshot if that covers 2 MiB of entries. The leader first takes a fresh one if 2 MiB follow the newest, and waits up to 3 s for it |

I had guessed that the change sets alone would do. But with only those, applying still took 12% of the nodes while `growth --seconds 10 --rate 12000` moved its replicas, which led to the last row.

| That scenario, while the replicas move | Applying on followers, CPU s | Append p50, p90, p99, ms | Balanced after, s |
|---|---|---|---|
| Change sets only | 20 | 45, 1,586, 3,824 | 16.7 |
| And a fresh snapshot | 3.5 | 11, 26, 576 | 11.0 |

The new nodes' JVMs are cold there. I did not trace the remaining 3.5 s. They fit 18 replicas that each apply less than 2 MiB. The other rows of the first table were not measured one by one.

Dropping the deferred entries and reading them again from the log was not built: it would slow down every failover.

## Smaller changes
| Change | What it took before |
|---|---|
| The archive reads entries from the leader's cache instead of the log's file | 0.5% of the nodes, on the loops |
| A part of a change set, and an archive's object, are copied once less | 0.3% and less with `--state-change whole` |
| Verifying a file maps no block cache | 0.4% at 9,000 events/s |

## RocksDB's options lost
I expected smaller blocks or no compression to halve the cost of reading a head. [OptionsBenchmark](experiments/store-cost/OptionsBenchmark.java) has one replica of `zone-loss`. µs for each event; the variants of one series ran side by side.
The sum has one read and three replicas' memtables, flushes and compaction.

| Series | Variant | Read | Compaction | Sum | On disk, MB |
|---|---|---|---|---|---|
| 1 | Default | 12.7 | 6.0 | 44.8 | 438 |
| | Blocks of 2 KiB | 11.3 | 7.9 | 49.9 | 462 |
| | Blocks of 4 KiB, no compression of lookups | 11.1 | 6.3 | 43.2 | 573 |
| | Whole filters, and 32 KiB blocks for records | 10.4 | 6.2 | 42.8 | 420 |
| | A flush after every third write | 12.0 | 6.0 | 46.7 | 364 |
| | Wider merges and 12 runs | 12.7 | 6.9 | 47.2 | 388 |
| 2 | Default | 10.9 | 5.6 | 40.2 | 438 |
| | Reads do not fill the cache | 9.5 | 5.8 | 38.9 | 438 |
| | That, whole filters, 4 KiB, no compression | 6.5 | 5.3 | 33.8 | 573 |
| | Whole filters outside the cache, hash index | 7.8 | 6.2 | 39.3 | 449 |
| | A size ratio of 50% | 10.6 | 10.3 | 54.0 | 364 |
| | 5 runs, and no filter for records | 10.4 | 8.5 | 47.6 | 356 |
| 3 | Default | 11.3 | 6.4 | 44.4 | 438 |
| | Filter partitions of 32 KiB, 4 KiB, hash index | 10.4 | 7.0 | 45.7 | 451 |
| | Only the last run compressed, 4 KiB, no filling | 8.3 | 8.5 | 47.3 | 429 |
| | The clock cache, and 32 KiB blocks for records | 11.3 | 5.7 | 41.9 | 420 |

The best gains 6 of an event's 510 µs. It needs a third more disk, and whole filters, of which one miss reads megabytes once the history outgrows the cache. None was kept.

## What stands in the way
| Share of the nodes | The storm, after these changes | 100 times Balsa, steady, before them |
|---|---|---|
| Peer network, log and preallocation | 8.8% | 12.3% |
| Point reads of RocksDB | 4.0%, nearly all of them states | 6.4%, of which three fifths are heads |
| Memtables, flushes and compaction | 1.1% | 11% |
| The write buffer's own lookups and encoding | 3.9% | 3.1% |

- A head's read takes 11 µs of an event loop whatever the options. Reading it on another thread while its entry commits would move that time, but more loops gained nothing on separate machines, so it was not built.
- With `--state-change whole`, each state still travels to the followers twice, in its entry and in a change set. Network, stores, flushes and compaction are then 18% of the nodes, and the collector 9%.
- The log writes each segment twice, because it preallocates with zeros (1%, and 1.7% with whole states). Reusing deleted segments would keep erased data on the disk, and begins only after 512 MiB.
- A lower priority for compactions was not tried. Under a permanent load it would let the sorted runs, and with them the cost of each read, grow fourfold before writes slow down.
