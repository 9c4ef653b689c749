# The cost of an event in the state machine and the store

## Problem
An event had to cost half. The path from a command to RocksDB on three replicas was 46% of the nodes' CPU, before garbage collection.

The figures are from one 8-core virtual machine that also ran the load, with 14 to 41% of steal time when sampled. They rank designs and are no headline.
"Before" is main at about `b9087bc`. "After" is `2c837fa`. "Patched" adds [max-event-id.patch](experiments/storage-layout/max-event-id.patch), which is **not in the product**.

## The roofline
µs for each event, summed over three nodes, from one CPU profile of 15 s each. Compaction and the scrub come in waves, and the holds differ in length,
so the last two stages cannot be compared between columns. The bounds are estimates.

| Stage | 0.1.0, 10,000/s, 40 s | Before, 9,000/s, 180 s | After, 9,000/s, 90 s | Before, 7,000/s, 60 s | Patched, 7,000/s, 60 s | Bound, and what it needs |
|---|---|---|---|---|---|---|
| Applying | 51 | 62 | 49 | 59 | 52 | 25: records that are not parsed again |
| RocksDB reads, nearly all of the id | 10 | 21 | 16 | 20 | 0.4 | 0 for ascending ids |
| Reconciling, scheduling, encoding the entry | 29 | 33 | 33 | 38 | 36 | Not worked on |
| Sending and installing changes | 8 | 12 | 10 | 12 | 7 | 4 |
| Memtables | 25 | 33 | 21 | 30 | 18 | 0: followers ingest the leader's table file |
| Garbage collection | 14 | 19 | 6 | 10 | 3 | |
| Flushes, compaction, snapshots | 62 | 75 | 44 | 32 | 38 | 25: that file is built once |
| Scrub | | 2 | 26 | 0.4 | 4 | A fixed 0.2 cores during a pass |
| All of the nodes' CPU | 448 | 512 | 482 | 574 | 531 | |

## What was kept
1. The leader sorts a change set once, into blocks of 32 KiB that followers write as they are. Before, each follower hashed and sorted it again, and each hop made humongous arrays.
2. Records have a column family of 20 sorted runs, apart from the ids and heads that appends read. Old records stay where they are, so there is no migration.
   A stream's records remain one key range, so erasing or trimming it is a range deletion in two families.
3. A head stays parsed while its stream has pending work. Buffered index changes are sorted only once they are scanned.
4. Followers get changes of up to 4 KiB a key instead of 1 KiB, so that they do not apply commands with large states. This is reasoned and was not measured.

[ApplyBenchmark](experiments/storage-layout/ApplyBenchmark.java): a leader and one follower, 5,000 streams, 900,000 events, three runs side by side. µs for each event.

| Build | Applying | Installing | Memtables | Flushes | Compaction | Allocated, KB | Written, KB | Reading 100 old records, µs |
|---|---|---|---|---|---|---|---|---|
| Before | 63 to 66 | 1.4 | 15.5 to 16.2 | 7.9 to 8.2 | 23.5 to 24.0 | 33 | 3.2 | 340 to 399 |
| Patched, random ids | 49 to 50 | 0.3 | 10.3 to 10.7 | 8.4 to 8.5 | 13.4 to 14.1 | 26 | 2.0 | 597 to 689 |
| Patched, ascending ids | 34 to 36 | 0.3 | 10.2 to 10.6 | 8.0 to 8.4 | 15.3 to 17.0 | 26 | 2.0 to 2.2 | 520 to 611 |

The changes were not measured one by one, except the second, below. Its price is that reads of old records cost 1.5 to 1.9 times the CPU. All files were in the page cache.

## Six layouts
[LayoutStore](experiments/storage-layout/LayoutStore.java): one replica, 5,000 streams, 3M events, one run side by side. Storing is paid three times, and applying once.

| Layout | Applying | Storing | Written, KB | On disk, MB | Reading 1 and 100 old records, µs |
|---|---|---|---|---|---|
| One family | 51 | 26.4 | 2.24 | 1,352 | 57, 407 |
| **Records apart** | 49 | 18.9 | 1.40 | 1,369 | 96, 756 |
| + blob files | 49 | 21.3 | 1.16 | 2,550 | 102, 1,205 |
| + values in an append-only segment, without checksums | 49 | 17.4 | 0.98 | 1,947 | 56, 729 |
| + 16 records under one key | 60 | 17.0 | 1.58 | 1,307 | 53, 382 |
| + table files without a memtable | 56 | 16.9 | 1.43 | 1,345 | 82, 589 |

The guess was that writing a payload once would win. It was wrong: once records are apart, compaction pays mostly for keys. A segment would also need a collector before
anything could be erased. The last two layouts lose on the event loop what they save in the store.

| Large stores, one run each | Applying | Storing | Reading one old record, µs |
|---|---|---|---|
| 6M streams, 7M events, 3.4 GB: before | 78 | 36.2 | 120 |
| Patched, random ids | 62 | 25.2 | 189 |
| Segment | 60 | 23.7 | 187 |
| One stream, 20M appends with ascending ids, 5.7 GB: before | 16.8 | 12.3 | 63 |
| Patched | 3.9 | 11.0 | 43 |

## In a cluster
One run each. The builds also differ by other commits of that quarter of an hour, and the later one's workers used 7 more CPU seconds.

| | Before | Patched |
|---|---|---|
| `throughput` at 7,000/s: the nodes' CPU seconds | 214 | 197 |
| `events_per_cpu_second` | 1,800 | 1,886 |
| `footprint --seconds 20`, on another machine: `node_rss_mib`, `host_bytes` | 1,109, 1,002 | 976, 784 |
| `hot-stream`: `effect_p99_ms`, `catch_up_ms` | 131, 26,751 | 165, 31,213 |

That is far from half. `hot-stream` was worse, and one pair cannot tell noise from a regression. `long-history` was not run.

## Not in the product
- `max-event-id.patch`, against `2c837fa`: a head keeps its greatest id, and a greater one needs no read. It passed its tests, the simulation and the upgrade tests, but missed the freeze.
  It helps counters and time-ordered ids, which the load generator happens to use, and does nothing for random UUIDs.
- [shared-verifier-options.patch](experiments/storage-layout/shared-verifier-options.patch), never compiled: closing an `Options` for each verified file took 4.8 µs an event during a scrub.
- Not built: sending table files, which needs an atomic ingestion across families that the Java API lacks; larger inline states; a newer protobuf runtime; payloads passed on as bytes.
