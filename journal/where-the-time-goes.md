# Where the time goes in the main job

**The cores are busy.** `deploy-production` resumes 99% of its 50,000 streams in 5.3 s, which is 4.6 times the limit of 1.15 s.
Until 90% have resumed, the cluster's cores are 95% busy, and the tail after that is 4% of the time. So each stream has to cost less CPU time.
Commit `0ce10b1c` is not measurably slower than 0.3.0.

## Method
The full size, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 128 GiB and one ext4 virtual disk. Three nodes with 12 partitions and two workers share 12 cores, and
talk over the loopback. The "machines" below are those processes and partitions: **no real network was measured.** All 16 runs had zero violations and no refused append.

```sh
bin/surety bench deploy-production --report report.json    # 0.3.0: add --distribution DIRECTORY
journal/experiments/where-the-time-goes/summarize.py report.json
```

## The table
Commit `0ce10b1c`: the median run of five, and in parentheses the worst. Times are milliseconds from the kill. Of two workers or three nodes, 90% means the last.

| Phase | Of | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Old process gone | 2 workers | | | | 56 (40) |
| JVM up, processors loaded | 2 workers | 473 (415) | 506 (484) | | 506 (484) |
| Accepted by every node | 2 workers | 902 (913) | 920 (951) | | 920 (951) |
| Listed by `/v1/cluster`, polled every 50 ms | 2 workers | | | | 1,116 (1,264) |
| Appends acknowledged | 3 nodes | 798 (1,140) | 856 (1,386) | | 856 (1,386) |
| | 12 partitions | 795 (1,127) | 839 (1,321) | | 856 (1,386) |
| | 50,000 streams | 350 (575) | 738 (1,016) | 826 (1,260) | 856 (1,386) |
| First effect | 3 nodes | 1,108 (1,176) | 1,265 (1,286) | | 1,265 (1,286) |
| | 12 partitions | 1,265 (1,299) | 1,385 (1,443) | | 1,415 (1,704) |
| Held event repeated | 2,000 streams | 2,121 (1,776) | 3,139 (2,325) | 4,100 (2,924) | 4,281 (3,294) |
| Resumed | 3 nodes | 5,197 (5,443) | 5,330 (5,450) | | 5,330 (5,450) |
| | 12 partitions | 5,102 (5,342) | 5,323 (5,443) | | 5,330 (5,450) |
| | **50,000 streams** | **4,558** (4,120) | **5,114** (5,284) | **5,302** (5,414) | **5,330** (5,450) |
| **The limit** | 50,000 streams | 874 (1,003) | | **1,150** (1,208) | |

A delivery is not visible from outside the cluster, so the first effect stands for the first delivery.

### The limit
It is the measured time of [a minimal cluster](experiments/roofline/run.sh) on 12 cores of the same machine type: the same kill, cold worker JVMs, states, blocking handlers, TLS and quorum fsync,
but no elections, snapshots, reads, permits, held events, backlog or background load. Its state changes travel as differences. It is the least time that we know how to reach, not a proven bound.

| `FloorDriver` | p99 of three runs | CPU seconds | First effect |
|---|---|---|---|
| `kill-direct`, with a direct codec | 1,208, 1,150, 1,136 | 12.5, 11.5, 11.5 | 486 to 572 |
| `kill`, with Jackson | 1,680, 1,423, 1,441 | 17.9, 15.2, 15.7 | 533 to 677 |

As a check, 11.5 CPU seconds on 12 cores take 0.96 s. The product's median run uses 60.4, which take 5.03 s. In its five runs, the p99 is 1.03 to 1.06 times that quotient.

### Until 90% had resumed
The median run. The kernel counted 60.8 core seconds in these 5.11 s.

| The 12 cores were | Seconds | Share | Counted as |
|---|---|---|---|
| Computing | 48.4 | 80% | User time, which includes encoding and TLS |
| Sending and receiving | 5.3 | 9% | Soft interrupts, and the system time of the nodes' event loops and peer threads. That includes their polls and wake-ups |
| Writing to disk | 2.5 | 4% | The system time of the log's and the stores' threads |
| Elsewhere in the kernel | 1.5 | 2% | The remaining system time, nearly all in the workers |
| Idle, with a thread waiting for the disk | 0.9 | 1% | `iowait` |
| Idle otherwise | 2.2 | 4% | 0.7 to 1.5 cores were idle in the first 1.3 s, until the workers had events, and then 0.2 to 0.4 until 4.4 s |

The cores were 94 to 96% busy in all eight runs of this commit. **What threads wait for is a core:** on average 11 ran, and 27 more were runnable.

| Threads, in seconds | Running | Waiting for a core | In uninterruptible sleep |
|---|---|---|---|
| Nodes' event loops | 22.1 | 30.2 | 0.1 |
| Workers' carrier threads | 11.3 | 45.6 | 0 |
| Stores, RocksDB's background work, Raft's blocking tasks | 6.2 | 10.6 | 3.2 |
| JIT: C2 in the nodes, C1 in the workers | 4.9 | 11.5 | 0 |
| Peer network | 3.4 | 11.1 | 0 |
| Nodes' garbage collection | 1.8 | 4.3 | 0 |
| Log writers | 0.9 | 3.6 | 2.3 |
| Log preallocation | 0.4 | 1.0 | 2.2 |
| Others | 6.2 | 17.7 | 0.1 |
| **Nodes and workers** | **57.2** | **135.6** | **7.9** |

- The disk took 1,761 MiB and 8,315 flushes of 0.14 ms each. A log writer waited longer for a core than for the disk. The nodes export no fsync time, so these are the kernel's figures.
- The loopback carried 1,178 MiB. All 50,000 states have about 140 MiB, and each event changes one number in its state.

### Why the last were last
They were at the end of their partition's queue. In the eight runs:

| Cause | Evidence | |
|---|---|---|
| A slower machine | Each node was last two or three times. In the median run they used 14.7, 14.3 and 14.3 CPU seconds | No |
| More streams | Each node leads 16,508 to 16,870 streams | No |
| A fault | No process crashed, and no append was refused. Streams with a held event are 20 of any 500. Of the slowest 500 they were 0, 0, 1, 4, 16, 25, 28 and 71 | In one run, a little |
| Waiting for others | The slowest 500 streams are in one to four of the 12 partitions, which differ from run to run. In the median run, their append was acknowledged at 674 ms against 350 for all, and then they waited 4,633 ms against 4,034 | Yes |

The tail, from 90% of the streams to the last, took 121 to 361 ms. Perfect balance would gain less than that.
I did not measure why one partition falls behind the others, or whether the last streams have larger states.

## Against 0.3.0
`resume_p99_ms` in alternating runs. Each pair of rows had its own virtual machine. The host withheld more than 14 CPU seconds from each run with an asterisk.

| Harness | Build | Runs | Median | Median CPU seconds |
|---|---|---|---|---|
| Each build's own | 0.3.0 | 5,846, 4,754, 4,706 | 4,754 | 54.6 |
| | `0ce10b1c` | 4,584, 5,068, 5,189\* | 5,068 | 57.8 |
| That of `0ce10b1c` | 0.3.0 | 6,631\*, 5,717\*, 5,357, 5,101, 4,526 | 5,357 | 60.3 |
| | `0ce10b1c` | 5,414\*, 5,400, 4,186, 5,302, 4,638 | 5,302 | 60.4 |

The first series suggested a cost of 7%, so I ran the second, which shows none. Within a series, runs of one build differ by 13 to 47%, so a cost under about 10% would not show.
Each build missed [the promised 5,000 ms](bugs/deploy-production-misses-promise-5.md) in five of its eight runs.

The sampler sends nothing to the cluster, and uses 0.2 of the load generator's 20 cores. I did not compare runs with and without it on one machine.

## What to do first
To be within twice the limit, the storm may use about 26 CPU seconds instead of 60.

1. **Give the nodes less to do for each stream.** They use 43 CPU seconds, against 7.5 in the minimal cluster. Half is on the event loops.
   Start with the whole states that are committed for a small change: the disk takes 13 times their size, and the loopback 8 times.
   [The withdrawn work](experiments/withdrawn-features.patch) commits differences, and [halved the nodes' time](bugs/deploy-production-misses-promise-5.md) together with its other changes.
2. **Then the workers.** They use 17 CPU seconds. In the minimal cluster, a direct codec takes them from 8 to 4.
3. **Then the start.** The first effect comes at 1.07 s, which is nearly the whole limit. Today the cores spend that second on the appends and the JVMs' start, so shortening it alone would gain little.

A change that only removes waiting, such as better balance or a faster disk, can gain at most the 5% of idle time and the tail.
The mock providers use 7 CPU seconds on their own cores, which may limit a much faster build.
