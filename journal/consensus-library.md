# The consensus library

JRaft served the first release. [A core of our own](consensus-core.md) has replaced it.

## The problem
Every partition needs a replicated log that acknowledges after a quorum's `fsync`, with a dozen groups a node, changes of voters and
snapshots of tens of GB. A spike compared Apache Ratis 3.3.1 and SOFAJRaft 1.4.1 (code: `experiments/raft-spike/`). MicroRaft was ruled
out unrun, because its snapshots are in memory.

**JRaft was chosen**, without Bolt and Hessian. Both libraries commit over 150 times Balsa's peak, so recovery decided: JRaft recovered
from a torn tail and a reset follower unaided, and its storage and transport are pluggable. It has far fewer maintainers (26 commits in a
year against 204). Neither is safe with a lost disk: `disk-trust.md`.

## The spike

### Method
Three JVMs (JDK 25, G1, 4 GB heap limit) on loopback, 4 cores each; 12 groups, 4 leaders a node; 300-byte commands submitted in-process.
Latency: Poisson arrivals, one entry a command, timed from scheduled arrival, 10 s after a 25 s warm-up. Throughput: closed loop, 5 s,
"16x2" = 16 commands an entry, 2 entries in flight a group. CPU is the sum of all three nodes, load generator included.
Rows a and b: median of 3 interleaved runs. Election timeout T is randomized in [T, 2T]; T = 1 s unless stated.
strace confirmed about one `fdatasync` an entry a node. All nodes share one virtual disk (`fdatasync` p50 0.3 ms), which another
measurement used concurrently: treat differences under 25% as noise. No power-loss, network-partition or long soak test was run.

### Results
| | Ratis 3.3.1, gRPC, tuned | JRaft 1.4.1, Bolt | JRaft, own Netty 4.2 + mTLS |
|---|---|---|---|
| a. p50 / p99 ms at 1,500/s (p99 range) | 1.6 / 6.8 (6.7-15.3) | 1.3 / 2.0 (1.8-2.2) | 1.3 / 2.0 (1.7-3.1) |
| a. cores used at 1,500/s | 5.3 | 2.8 | 2.7 |
| b. commands/s, 16x1 / 16x2 | 88k / 103k | 84k / 124k | 87k / 124k |
| b. 16x2 CPU s per 100k commands / 1k entries | 9.2 / 1.47 | 6.7 / 1.07 | 6.5 / 1.04 |
| b. commands/s, 256x2 (range) | 730k (726-731) | 571k (533-713) | 565k (439-630) |
| b. 256x2 CPU s per 100k commands / 1k entries | 1.39 / 3.6 | 1.86 / 4.8 | 1.92 / 4.9 |
| c. idle node, 12 groups: % of a core / threads / RSS MB | 10 / 124 / 260 | 25 / 238 / 726 | not run |
| c. idle node, 48 groups | 24 / 356 / 391 | 56 / 636 / 2,035 | not run |
| c. process start to all leaders, 12 / 48 groups, s | 3.0-3.3 / 3.5-4.7 | 2.8-4.5 / 4.7-5.2 | not run |
| d. kill -9 until all its groups commit, T = 300 ms, s (4 trials) | 0.72-0.92 | 0.70-0.96 | not run |
| d. same, T = 1 s | 2.1-2.8 | 1.9-2.7 | not run |
| d. leadership transfer to first commit, ms (two medians of 12) | 85, 116 | 37, 44 | not run |

Idle CPU was sampled 15 s after start and includes JIT work (30-40%). Transfer times include about 8 ms of waiting for the next command.
Single runs:
- **JRaft + RocksDB apply** (4 puts a command, WAL off, 12 s each; compaction is not at steady state): p50 / p99 1.4 / 2.0 ms at 1,500/s.
  16x2: 72k commands/s, 14.3 CPU s per 100k, 2.3 per 1k entries. 256x2: **155k commands/s**, 7.7 and 19.6, CPU-bound.
- Ratis defaults (10 s warm-up, noisy period): 5.3 / 31 ms, 55k at 16x2. Ratis Netty transport: 1.6 / 6.0 ms, 81k.
- JRaft, one RocksDB log for all groups (73-line prototype): no speed gain (71k at 12 groups; 104k against 123k at 48; the disk was
  slower in those runs), but RSS at 48 groups under load fell from 2.5 GB to 0.7 GB.
- JRaft checkpoint install on an empty follower: 539 MB in 5.8 s with a 100 MB/s throttle; commit p99 was 17 ms meanwhile.

### Storage loss (one group, 1-2 trials a cell)
| Scenario | Ratis | JRaft |
|---|---|---|
| Follower restarts with empty or old disk, leader alive | Stalls while idle (RATIS-2523); recovers with new writes and a shorter retry policy | Catches up in 1.1-1.5 s, even when idle |
| Empty disk, same id; leader down; third member lagging | Safe by default (RATIS-1995); **lost 198 of 603 acks** with log metadata off | **Lost 209 of 612 acks** |
| Same with an old disk copy | **Lost 239 of 677 acks** | **Lost 191 of 629 acks** |
| Empty disk, started with an empty initial configuration | No election, no loss | No election, no loss |
| Empty or old disk with a vote quarantine | not built | No election, no loss; votes again after release |
| New id at the old address, old id still a member | **Acks as the old id and counts toward commits** | Rejected, not counted |
| Remove old id, add new id as a voter | Works | Works |
| Same, as learner first, then promoted | **Stays in STARTING and refuses votes: no leader at next failover** (2 of 2) | Works if the learner is removed first |
| Last 100 log bytes zeroed (torn tail) | **Refuses to start** (`ChecksumException`); `WARN_AND_RETURN` policy not tried | Starts and catches up |

## What was built around JRaft

JRaft keeps elections, replication and changes of voters. Reading its source showed these problems:

| In JRaft 1.4.1 | What we do |
|---|---|
| An entry passes an apply queue and one pool task per follower before it is sent | `JRaftNode.appendEntry` appends and sends on the proposer's thread |
| Requests and replies each pass a thread pool | They run on the I/O thread, unless the term changes or JRaft's lock is taken |
| A busy log refuses one proposal and accepts the next, which leaves a gap | `Proposer` bounds what is in flight, and ends the term at the first refusal |
| A transfer that times out restarts leadership in the same term, with proposals still in flight | The leader steps down instead |
| Only a timer starts an election, one to three timeouts after the last heartbeat | `EarlyElection` starts one when the leader's connection closes, or its timeout expires. Voters take turns 100 ms apart |
| A snapshot truncates the log to the previous snapshot, so frequent snapshots mean frequent installs | JRaft never takes one. `SnapshotTaker` does, and `LogCompactor` releases entries separately |
| The snapshot copier has no checksums, one request in flight, and a buffer that grows 1 KiB at a time | `SnapshotDownload` |
| A follower that has applied past a snapshot downloads it and then refuses it | It is acknowledged without a download |
| An unreadable entry can throw with a replicator's lock held | The replica is failed first, and JRaft gets a placeholder that goes nowhere |
| The read-index timeout uses a timer that wakes every millisecond | A timeout on the future |

Several of these need private members. All such access is in `JRaftNode`, which fails to load if an upgrade renames one. A fork of JRaft
was the alternative, and a Raft core of our own, on one thread for all groups, the other. That would be the fastest, but gives up JRaft's years in production.

### Measurements
`experiments/raft-module/measure.py`: three JVMs on loopback that **share 4 cores** (the spike had 12), 12 groups, an empty state machine.
The machine was heavily oversubscribed by other work (load average 75 to 130 on 32 cores), so runs differ by a factor of two and only large
differences mean anything. Each variant is a patch in that directory; three alternating runs, in order.

| Variant | p50 ms at 1,500 entries/s | Cluster CPU ms an entry there | Entries/s, 4.8 KB, 2 in flight a group | Threads |
|---|---|---|---|---|
| As built | 1.0, 1.1, 0.9 | 1.4, 1.6, 1.2 | 4,400, 4,200, 7,000 | 104-106 |
| `apply-queue`: JRaft's own `apply` | 1.5, 1.2, 3.0 | 1.8, 1.6, 2.5 | 4,700, 7,100, 5,200 | 112-114 |
| `pooled-replies`: nothing on the I/O thread | 1.9, 1.1, 5.0 | 2.1, 1.2, 2.6 | 4,100, 7,100, 3,400 | 122-124 |

The two shortcuts seem to help latency; these runs show no gain in throughput. One run with a longer warm-up (15 s) gave p50 0.8 ms,
p99 3.4 ms and 0.88 ms of CPU an entry at 1,500/s, and 0.46 ms an entry at 7,550/s. The spike had 1.3 ms, 2.0 ms, 1.8 ms and 1.04 ms.

In that run a node spent 100 µs an entry in JRaft's twelve log threads (3.3 context switches an entry), 90 µs on the I/O thread and 20 µs in
the state machine threads. The next step would be one asynchronous log writer instead of those twelve; it means replacing JRaft's log manager.

| Single runs | Spike | As built |
|---|---|---|
| SIGKILL until its 4 groups have leaders that have committed | 1.9-2.7 s | 0.05, 0.06, 0.06 s |
| SIGSTOP, the same | | 0.97 s |
| Process start to all leaders, empty | 2.8-4.5 s | 1.6-2.2 s (6 runs; no AOT cache) |
| Full restart after 8 s of 100 MB/s | | 2.2 s |
| Elections during those 8 s, with the 4 cores saturated and p99 at 600 ms | | 0 |
| Idle node: threads, RSS | 238, 726 MB | 119, 132 MB |
| Idle CPU seconds after the start, mostly the interpreter and the JIT | 25% | 12-14% |
| Install of 2 GiB at a 100 MiB/s limit, with commits meanwhile (one JVM) | | 21.3 s, one attempt; commit p99 9.6 ms |
