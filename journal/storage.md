# Storage of a partition's state

## Problem

An event with one effect leaves five keys on each of three replicas, at a random position of the key space. At 40,000
events/s on 12 cores, an event has 300 us of CPU in all, so each 10 us in the store is 10% of the budget.

## Shape

One RocksDB database for each replica, so that a snapshot is a checkpoint of hard links and moving a replica is copying
files. One database for the node would flush and compact less often, but a snapshot would have to be exported key by key.
RocksDB's own log is off: the Raft log is replayed from the applied index, which is part of every write. Changes are
serialized and written on a thread of the store, in order. The Raft thread, not the event loop, waits when three change
sets are queued.

Records and the queue-like indexes are in two column families ([later three](storage-layout.md)), with atomic flush. Records get tiered compaction. Indexes
get leveled compaction, which drops their tombstones sooner; that part is reasoned and was not measured.

## Compaction and compression

`experiments/storage-tuning/StorageBenchmark.java`: one database, 1.5M events of two reads and five puts (1.1 KB, 62% of
the values random), background work included. Three alternating runs on three cores of a busy machine, lowest to highest.

| Compaction | LZ4 | Filters and indexes | CPU, us/event | Written, B/event | Stored, B/event |
|---|---|---|---|---|---|
| leveled | all levels | whole | 34.9, 39.0, 45.6 | 3,670 | 722 |
| leveled | last level | whole | 34.6, 39.8, 40.2 | 5,050 | 776 |
| **tiered** | **all levels** | whole | 29.3, 32.3, 33.0 | 2,170 | 718 |
| tiered | last level | whole | 32.5, 34.0, 35.1 | 3,140 | 849 |
| tiered | none | whole | 30.2, 30.7, 31.0 | 3,190 | 1,057 |
| tiered | last level | **partitioned** | 35.8, 36.5, 37.1 | 3,060 | 843 |

The first guess, to compress only the last level, was wrong: it is the slowest of the tiered settings. LZ4 everywhere
costs about the same CPU as none, and writes and stores a third less.

Partitioned filters cost about 4 us an event in the two reads (12 against 7.8). They stay, because whole filters and
indexes live outside the cache and grow with history, by more than a byte for each key. A cache of 4 MiB instead of 16
made no difference that these runs could show.

## Replay after a crash

Without RocksDB's log, everything since the last flush is replayed, by a cold JVM. At first only a snapshot (16 MiB of
log) or a full buffer caused a flush, which at Balsa's rate is minutes of events. A full restart on an overloaded
machine then had partitions without a leader for 15 s, since a leader must apply its whole log first. Now a write buffer
is flushed 5 s after its first write.

`bench full-restart --streams 5000`, with everything on six cores of that machine, went from a p99 of 23.7 s and 38 s of
CPU a node to 14.4 s and 23 s. That is one run each, and the second also had the AOT cache, so it does not show the
flush's own gain.

## Start-up

The build unpacks RocksDB's native library into `lib/native`; otherwise each start writes 17 MB to the temporary
directory, and each SIGKILL leaves it there.

Three nodes on six cores, from start to ready after SIGKILL, nearly empty, alternating:

| | Time, ms | CPU of a node, s | RSS, MiB |
|---|---|---|---|
| No cache | 3,330, 3,280, 3,151 | 5.3 to 5.8 | 239 to 258 |
| JDK 25 AOT cache | 1,644, 1,765, 1,678 | 2.7 to 3.1 | 198 to 210 |

Unlike the worker's, this cache is built only on request (`node --prepare`). A useful training run needs a whole cluster
under load, 39 s and 165 s of CPU here, which no production node should start behind its operator's back.

## Failures

A failed write ends the process. Staying up read-only would need every caller to handle a half-failed RocksDB, and a
restart gives the same state as a power loss, which has to work anyway.

On a checksum failure the database is renamed, not deleted, and first rebuilt from the replica's own snapshot and log.
The first version gave up the log at once. That throws away an intact copy of acknowledged entries, and a single node has
no other. An installed snapshot is read completely before use, so that one bad file cannot spread to every replica.
