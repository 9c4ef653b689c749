# MicroRaft, JRaft and the consensus core

## The question
A library is preferable to [a core of our own](consensus-core.md) if it can run on a partition's event loop and in the seeded simulation. This comparison
was made **after** the core had been merged, so it checks that decision and did not inform it. The code is in [experiments/consensus](experiments/consensus).

## Conclusion
MicroRaft 0.9 would have been a viable choice. It is deterministic, an adapter makes its syncs asynchronous, the vote floor needs no reflection, and its speed
cannot be told from the core's in these runs. **Testability and throughput do not justify our own core.** These do:

- Failover after SIGKILL takes 0.12 s against 2.5 s. MicroRaft's heartbeat settings are whole seconds, and `RaftNode` has no call that reports a closed connection.
- A released log that ends in a joint entry had no safe translation.
- A wiped follower did not catch up while its leader stayed.
- With asynchronous syncs, its leader cannot commit without its own disk.

## Speed
`run.sh` starts three JVMs with 12 groups and an empty state machine on one 8-core virtual machine (AMD EPYC, one ext4 disk, fsync on, JDK 25). The engines ran
alternately, three times each, after 10 s of warm-up. All use our write-ahead log and peer network; JRaft uses those of release f51b94a. Each cell has the three runs in order.
CPU is the sum of the three processes, load generation included. Every proposal committed, and no election happened under load.

| | Core | MicroRaft, deferred sync | MicroRaft, blocking sync | JRaft |
|---|---|---|---|---|
| 1,500 entries/s of 300 bytes for 5 s: CPU, µs an entry | 869, 814, 1,037 | 1,114, 1,132, 935 | 1,304, 1,175, 1,339 | 898, 1,110, 1,305 |
| p50, ms | 0.88, 0.73, 2.08 | 0.90, 0.73, 0.64 | 1.53, 0.76, 1.81 | 0.71, 0.99, 2.28 |
| p99, ms | 4.6, 2.7, 10.4 | 5.5, 1.7, 1.3 | 6.8, 1.6, 9.6 | 1.4, 5.1, 8.6 |
| 2 entries of 4,800 bytes in flight a group, 3 s: thousand entries/s | 13.5, 22.0, 7.2 | 12.7, 14.7, 12.5 | 11.6, 11.8, 5.8 | 11.5, 12.3, 3.8 |
| CPU, µs an entry | 260, 209, 389 | 294, 286, 289 | 334, 336, 460 | 462, 445, 858 |
| 64 entries of 300 bytes in flight a group, 3 s: thousand entries/s | 226, 375, 129 | 201, 256, 251 | 156, 248, 167 | 111, 116, 49 |
| CPU, µs an entry | 19, 14, 23 | 21, 19, 19 | 26, 21, 24 | 53, 53, 95 |
| Threads of one process | 56, 56, 56 | 49, 47, 48 | 47, 49, 48 | 132, 137, 129 |
| SIGKILL to four new leaders, s | 0.10, 0.15, 0.12 | 2.50, 2.49, 2.82 | 2.47, 2.46, 2.48 | 0.13, 0.12, 0.11 |
| SIGSTOP to four new leaders, s | 0.88, 0.94, 1.00 | 2.28, 1.62, 1.35 | 1.68, 1.59, 2.39 | 1.10, 0.96, 1.10 |

The runs are short and the host was noisy: one engine varies up to threefold, and the last three runs (core, JRaft, blocking) were slow together. What holds in each round:
the core saturates at twice JRaft's rate or more with a deep pipeline, and has under half its threads. **At 1,500 entries/s it saves only 3% to 27% of JRaft's CPU**, so most of the
millisecond that an entry costs at low load is not the library's. The three share the syncs, the sockets and the wake-ups. By the medians, the core **loses** to deferred MicroRaft on latency,
on the deep pipeline and on threads.

Limits of the experiment:
- Every engine has a thread for each group here. In a node, the core shares the partition's loop.
- MicroRaft has a heartbeat of 1 s and a timeout of 2 s. An adapter could forge a `TriggerLeaderElectionRequest` when a connection closes. That was not tried.
- Its snapshot is one chunk, the manifest, every 2,000 entries, which is more often than the others' 8 MiB with small entries. It installed 3 to 30 snapshots a run, and the others none: it serves followers
  only from its log in memory. An install is free with an empty state machine, and would copy a partition in a node.
- The MicroRaft engine has no disk check, does not restart from its log, and does not encode changes of voters.

## Capabilities
`Capabilities.java` uses only MicroRaft's public classes, on one thread and a virtual clock. Each row ran on 200 seeds, and all 200 agreed.

| Question | Experiment | Result |
|---|---|---|
| Deterministic from a seed? | 60 s of partitions, loss, reordering and slow disks, twice, with a hash of each message's time, route, type and term | **Yes.** 200 distinct traces, each repeated exactly |
| Asynchronous sync? | `flush()` returns at once and responses wait for the disk. The leader's disk stalls and one follower is cut off | **Unsafe:** it commits with one durable copy, because the leader counts itself when `flush()` returns |
| | The leader also receives acknowledgements only after its own writes | **Yes**, that commit no longer happens. But neither does one on two followers' disks |
| Vote floor without reflection? | An entry is on the leader and one follower. That follower is wiped while the leader is cut off | Lost without a floor. **Kept** with a filter on sent and received vote requests |
| Wiped follower? | Wiped under a leader that stays, with further entries | **Not caught up** after 60 s |
| Released logs? | Entries in the release's `VOTERS` format, for a change from a, b, c to a, d, e, are translated to membership operations. b and c are cut off | **Yes if the change finished** and b knows it: one leader |
| | Some logs end in the joint entry, which is read as the new voters, the old ones or their union | **No.** Each reading has a state in which two leaders commit |

An upgrade could have required that no move is in progress, but data must also open after a SIGKILL in the middle of one.

## Reading the core
A reading of `Leader`, `Follower`, `Election`, `Replicator` and `ReadBarriers` found no safety fault. Two risks to liveness, neither reproduced:
- A leader judges its quorum only by heartbeat responses, which have their own connection. If only large packets are lost, it commits nothing and the core does not end its term.
- A lagging follower's entries are read from the log files on the partition's loop, so a slow read delays heartbeats.
