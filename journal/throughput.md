# Throughput: the roofline, and followers that do not apply commands

## Problem
After the work on the deploy storm, steady throughput was what it had been at `baseline`: about 2,200 events for each CPU second, against a goal of 3,300.
At 25,000 events/s a node spent 26% of its CPU applying commands, 16% collecting garbage and 10% sorting, encoding and writing change sets. All three replicas
paid all of that for every event.

## The roofline
One event of 256 bytes with one effect, summed over the cluster. The counts are from 20 s at 28,000 events/s on `8877db6`
([sample-counters.sh](experiments/throughput/sample-counters.sh)), and the shares from a CPU profile of one node in the same seconds.

| Resource | For each event | The machine has | Bound, events/s |
|---|---|---|---|
| Raft entries | 4 commands in 3 entries, which it shares: 0.046 entries | | |
| `fdatasync` | At most 0.14, and fewer as batches grow | 0.12 ms each (p99 0.29), three logs in parallel | above 180,000 |
| RocksDB | 1 read, and 5 keys on each of 3 replicas | | |
| Disk writes | About 11 KB: on each replica 0.8 KB of log, as much preallocation, and 2.2 KB of flushes and compaction (storage.md). The kernel counted 27 KB of dirtied pages | 1.6 GB/s | 59,000 to 145,000 |
| Network | 4.8 KB in 5.6 packets | loopback | |
| `read` and `write` calls | 5.2, of which the two HTTP exchanges need 4 | | |
| Context switches of nodes | 1.2 | | |
| Allocation | 84 KB before the last change below; not measured again | | |
| **CPU** | **390 µs** | **12 cores** | **31,000** |

| CPU, µs for each event | Measured | Of that, in the kernel's sockets and fsync, or in RocksDB |
|---|---|---|
| HTTP: the append and the provider call | 116 | 47 |
| Applying the commands, once | 59 | 14 |
| Raft: proposing, the log, the peer network | 56 | 6 |
| Writing, flushing and compacting, three times | 47 | about 40 |
| Workers | 31 | |
| Garbage collection and compilation | 24 | |
| Dispatching | 14 | |
| The rest, with no part above 2% identified | 43 | |

So CPU is the bound, and neither the disk nor consensus. The right column, 107 µs or 112,000 events/s, is the roofline of a design with one HTTP request
for each event and three RocksDB replicas, if Java code cost nothing. The system is 3.6 times above it, and the profile is flat. Batches grow with the load, so the cost
of an event falls towards saturation.

For latency, the serial path from send to effect has two quorum writes (0.24 ms of `fdatasync`) and, by reading the code, about 19 hand-offs between threads.
Waking a thread on another idle vCPU took 33 µs here (`perf bench sched pipe`), which gives 0.9 ms before any work is done.

## Each attempt
The measure is a burst of 60,000 events, repeated 22 times on one cluster: the harmonic mean of the last 14 ([bursts.patch](experiments/throughput/bursts.patch)).
Each figure is one run, all within eight minutes. Two runs of one build differed by 9%.

| Change | Events/s | Its own gain | Kept |
|---|---|---|---|
| None | 29,700 | | |
| The write-back buffer holds encoded values in two reused arrays, and the head cache parses only active heads | 30,400, 33,200 | 3 to 12% | Yes |
| + uncommon traps on again | 31,700 | None | No |
| + default inlining | 32,000 | None, and the third burst fell from 23,000 to 16,800 | No |
| + both, and 4 compiler threads | 36,500 | 15%, but the third burst ran at 17,100. A later pair gave 3% | No: it would cost the storm |
| The second row + followers drop their entries. Wrong on purpose, to find the ceiling | 47,400 | 49% | No |
| The second row + **followers install the leader's changes** | 40,200 | 26% | Yes |

The two parts of the second row, at a fixed 25,000 events/s for 45 s:

| | Events for each CPU second | Collector's share | Writer's share | Effect p99, ms |
|---|---|---|---|---|
| Parsed messages in a `HashMap` | 2,272 | 15.7% | 9.9% | 1,360 |
| Encoded buffer | 2,390 | 5.6% | 6.4% | 440 |
| + encoded heads | 2,320 | 6.3% | 6.5% | 756 |

The estimate for the encoded buffer had been 20%. It was wrong: encoding and parsing moved onto the event loop and took back half of what the collector saved. Encoded
heads gain no speed. They stay because a cached head is one array instead of ten objects.

## Replicating changes: three designs

| Design | For | Against |
|---|---|---|
| The leader executes before it commits, and the log holds changes | The log is the only channel | Speculative state that must be undone at every leader change, reads that must not see it, and every transient key in the log. Not built |
| Followers only postpone applying during a burst | A few lines | It moves work and saves none. Not built |
| The log holds commands. The leader also sends each flushed change set, and a follower installs it in place of the entries that it covers | Consensus and durability do not change, and any message may be lost | About 2.3 times the bytes between nodes. A new leader first applies up to 12 MiB of entries, and has no cached heads |

The third is safe for the reason that replication is: the state machine is deterministic. A follower installs a change set only if it starts at exactly its applied
index, and only after its own log has committed the last entry, whose checksum must match because a forced recovery reuses indexes. The simulation loses, repeats and
reorders change sets, and compares every replica byte for byte with a machine that applied the commands.

Two things were missed in the first design:

- A snapshot had to include every delivered entry, which would have made a follower apply more than half of them after all. A snapshot now ends at the installed index.
- A change set was one frame of up to 16 MiB on the connection that carries heartbeats. A review found that a slow link would turn that into elections. It now goes in
  parts of 256 KiB, each after the reply to the one before.

On three separate machines with slow tunnels between them, the extra bytes did not cancel the gain: 20,300 against 23,100 events/s, one run each.

## Against `baseline`
`bench throughput --keys uniform`, alternately on an idle machine. Two runs of `baseline` failed their first hold and stepped down by 18%, so the ratio of the rates (1.61) may overstate the gain.

| Build | Events/s | Events for each CPU second |
|---|---|---|
| `baseline` | 24,327, 20,114, 19,536 | 2,382, 1,966, 1,946 |
| `05edb89` | 32,366, 36,290, 31,449 | 2,889, 3,213, 2,867 |

Two later sittings. In the first, one run reached its time limit during the check, so it has no result. In the second, tests and other benchmarks ran on the machine's other cores.

| Build | Events/s | Events for each CPU second |
|---|---|---|
| `baseline` | 21,271, 19,679, 22,250 | 2,113, 1,941, 2,205 |
| `2bc6c33`, with [more permits](scale.md#permits) | (33,661), 40,750, 39,283 | 3,526, 3,464 |
| `baseline` | 21,346, 18,793, 21,815 | 2,169, 1,949, 2,209 |
| `b49eb52` | 32,834, 32,962, 36,848 | 3,084, 3,145, 3,345 |

`2bc6c33` also encodes a head once instead of twice, and looks up a single event id without a map. Neither was measured by itself. Its Zipf runs gave 1,721, 2,997 and 3,065 events/s. The first
missed the floor, with 694 s of steal time against about 70 in the others.

`a866b69` gave 32,455, 33,608 and 33,776 events/s, alternately with 20,113, 21,978 and 19,647 of `baseline`, beside other benchmarks. For each CPU second, that is
3,073, 3,300 and 3,204 against 2,081, 2,331 and 2,052.

## What stands between the results and the goals
- **Uniform keys.** HTTP is now the largest part. Netty's native transport (`setPreferNativeTransport(true)` in `Node`) gave 2,518, 2,491 and 2,429 events for each CPU second
  at 25,000 events/s, against 2,451, 2,431 and 2,412 alternately. That 2% was not taken: `ActiveCall` relies on when the JDK closes a socket, which would need a new review.
  Reusing log segments instead of filling new ones with zeros was not tried.
- **Zipf keys.** See [hot-lane.md](hot-lane.md).
