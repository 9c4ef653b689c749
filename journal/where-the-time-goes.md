# Where the time goes in the main job

**The cores are busy.** After the speed work of 0.5.0, `deploy-production` resumes 99% of its 50,000 streams in 2.0 to 2.4 s, the medians of two series. That is 1.8 to 2.1 times the limit of 1.15 s, and 0.77 to 0.78 times release 0.4.0, against a floor of 0.75.
Until 90% have resumed, the cores are 94% busy, and the tail after that is 7% of the time. So each stream still has to cost less CPU time. [The figures](figures-of-0-5-0.md) have every run.

## After the speed work of 0.5.0
Commit `760226cd` and release 0.4.0, each in its median run of three, on an otherwise idle machine with 32 AMD EPYC vCPUs. Milliseconds from the kill.

| Phase | Of | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| JVM up | 2 workers | 371 | 436 | | 436 |
| Accepted by every node | 2 workers | 544 | 552 | | 552 |
| Appends acknowledged | 50,000 streams | 269 | 620 | 684 | 711 |
| First effect | 12 partitions | 752 | 916 | | 982 |
| Resumed | 12 partitions | 1,973 | 2,067 | | 2,073 |
| | **50,000 streams** | **1,549** | **1,926** | **2,048** | **2,073** |
| The same in 0.4.0 | | 2,024 | 2,515 | 2,633 | 2,654 |
| [The limit](#the-limit) | | 874 | | 1,150 | |

Until 90% had resumed, the 12 cores computed for 18.0 s (79%), were in the kernel for 3.6 (16%), waited for the disk for 0.1 and were idle for 1.2 (5%). Threads waited for a core for 34 s.
The slowest 500 streams were at the end of two partitions' queues. Their appends were acknowledged at 637 ms against 269 for all, and the three nodes finished within 26 ms of each other.

| Threads, until 90% | CPU s | |
|---|---|---|
| Nodes' event loops | 10.8 | 2.1 of it is system time |
| Nodes' C2 compiler | 1.5 | [First compilations](worker-cost.md) of paths that only a storm takes |
| Nodes' collector, peer network and log | 1.7 | The stores' writes now follow the burst |
| Workers' carriers | 3.0 | |
| Workers' C1 compiler, sockets, collector and warm-up | 3.1 | |

The nodes use 16.3 CPU seconds and the workers 6.8, against 20.9 and 8.2 in 0.4.0, and 7.5 and 4 in the minimal cluster.

### What now stands in the way
A profile of the nodes at `6beacec1` or just after it, on a busy Intel machine:

| Share | Work | Why it stays |
|---|---|---|
| 26% | Two HTTPS exchanges for each stream | About two fifths is the kernel. The scenario sends one event to a request, and the provider takes one call to a request |
| 16% | Compilers | The nodes are under a minute old. [No option gained](worker-cost.md) |
| 12% | Applying three or four commands | No applier has more than 3.6% |
| 10% | Collector | What survives is work in flight |
| 9% | Peer network and log | |
| 5% each | Dispatching, and handling results | The state's one read is under 2% |

No Java method has more than 2.2% by itself. The steps that could go whole are gone: the second command of a call that missed its commit, the second reads of heads and states, and the stores' writes during the burst.
What is left would need a hand-written codec for commands and records, or HTTP without general-purpose parsers.

### `zone-loss`
[The final runs](figures-of-0-5-0.md#zone-loss) have the phases. In the second deploy, a survivor computes on 3.6 to 3.8 of its 8 cores, is in the kernel on 2.2 and has 2 idle. On average, 2.7 of its loops run and 1.9 wait for a core.
That is as before the work, so the gain came from coordination and not from cheaper events: an event costs the nodes and workers 314 to 325 µs, against 333 to 353 in 0.4.0.

## Before the speed work of 0.5.0
Commit `4039806d`, which has the first fixes of 0.5.0. One run of each job, with no violation.

### `deploy-production`
On an otherwise idle virtual machine with 32 Intel vCPUs. Milliseconds from the kill. [The limit](#the-limit) is 1,150 at p99, measured on AMD EPYC.

| Phase | Of | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| JVM up | 2 workers | 339 | 423 | | 423 |
| Accepted by every node | 2 workers | 605 | 662 | | 662 |
| Appends acknowledged | 50,000 streams | 405 | 634 | 727 | 734 |
| First effect | 12 partitions | 972 | 1,151 | | 1,153 |
| Resumed | 12 partitions | 2,971 | 3,176 | | 3,246 |
| | **50,000 streams** | **2,551** | **2,997** | **3,194** | **3,246** |

Until 90% had resumed, the 12 cores computed for 27.4 s (76%), were in the kernel for 6.0 (17%), waited for the disk for 0.3 and were idle for 2.3 (6%). Threads waited for a core for 50 s.
The tail is 8% of the time. The slowest 500 streams were at the end of one partition's queue, and none had a held event.

| Threads, until 90% | CPU s | Largest parts, as shares of the nodes' or the workers' samples in another run |
|---|---|---|
| Nodes' event loops | 14.7 | Two HTTPS exchanges 26%, applying 11%, results and dispatching 11%, point reads 4% |
| Nodes' C2 compiler | 2.8 | |
| Nodes' collector | 2.6 | |
| Peer network, stores and log | 3.0 | A digest for the scrub 1.2% |
| Workers' carriers | 4.0 | The state's codec 16% |
| Workers' C1 compiler, sockets, collector and warm-up | 4.0 | |

The nodes and workers use 36.6 CPU seconds in all. Three quarters of the time would need about 10 fewer.

### `zone-loss`
Six separate machines with 8 AMD EPYC vCPUs, at 42,000 events/s. Figures are those of the worst of four generators. The limit for the survivors is their idle time: they have to finish what arrives.

| Phase | Append p50, p99, ms | Resume p50, p90, p99, s | Backlog, s | Cores of a survivor without steal: user, kernel, idle | Its event loops: running, waiting for a core |
|---|---|---|---|---|---|
| Steady | 23, 192 | | 0.5 | 2.6, 2.1, 3.1 | 1.9, 0.7 |
| Deploy | 17, 315 | 1.6, 2.7, 3.0 | 0.6 | 2.7, 2.1, 2.9 | 2.0, 0.8 |
| Zone lost | 152, 16,421 | 1.0, 6.1, 8.9 | 4.9 | 3.8, 2.3, 1.7 | 2.6, 1.9 |
| Second deploy | 6,297, 38,241 | 7.7, 12.3, 29.7 | 16.4 | 3.7, 1.9, 2.3 | 2.5, 1.6 |

The virtual network's tunnel takes 1.1 of those cores, and the disk 0.1. One survivor's host withheld 2.2 to 2.7 of its cores.
**The survivors are not out of CPU time.** From 10 to 40 s after the loss they carry the rate, with an append p99 of 120 to 900 ms. They collapse once 16 new replicas catch up at the same time, by applying entries themselves.
Two merely busy nodes were then accused of not reaching a provider, and the slowest machine got 8 leaders.

## The latest runs of 0.4.0
The sections below describe `415c31af`. Since then, the default permit limit [grows faster](zone-loss.md#calls-that-lag-commits). Milliseconds, in alternating runs on the same machine type:

| Commit | `resume_p99_ms` | CPU seconds: nodes, workers | 0.3.0 | Ratio | With `--archive` |
|---|---|---|---|---|---|
| `794cd8a7` | 2,480 | 19.9, 7.4 | 4,791 | 0.52 | |
| `9f249cae`, with 14 to 23 s withheld by the host | 3,927 | 31.9, 10.8 | 5,957 | 0.66 | 3,338 |
| `9f249cae` | 2,605 | 21.4, 8.0 | 5,699 | 0.46 | 3,185 |

The medians' ratio is 0.46, and the median of the ratios 0.52. Both reach the floor of 0.55, and the worst pair misses it.

## Method
The full size, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 128 GiB and one ext4 virtual disk. Three nodes with 12 partitions and two workers share 12 cores, and
talk over the loopback. The "machines" below are those processes and partitions: **no real network was measured.** All eight runs had zero violations and no refused append.

```sh
bin/surety bench deploy-production --report report.json    # 0.3.0: add --distribution DIRECTORY
journal/experiments/where-the-time-goes/summarize.py report.json
```

## The table
Commit `415c31af`: the median run of three, and in parentheses the worst, in which the host withheld 17% of the cluster's core time.
Times are milliseconds from the kill. Of two workers or three nodes, 90% means the last.

| Phase | Of | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Old process gone | 2 workers | | | | 18 (33) |
| JVM up, processors loaded | 2 workers | 355 (526) | 398 (605) | | 398 (605) |
| Accepted by every node | 2 workers | 634 (959) | 743 (1,093) | | 743 (1,093) |
| Listed by `/v1/cluster`, polled every 50 ms | 2 workers | | | | 991 (1,644) |
| Appends acknowledged | 3 nodes | 968 (2,530) | 1,043 (3,849) | | 1,043 (3,849) |
| | 12 partitions | 932 (2,445) | 998 (3,843) | | 1,043 (3,849) |
| | 50,000 streams | 406 (674) | 806 (1,837) | 957 (3,584) | 1,043 (3,849) |
| First effect | 3 nodes | 945 (1,336) | 956 (1,364) | | 956 (1,364) |
| | 12 partitions | 964 (1,615) | 1,163 (1,837) | | 1,201 (1,952) |
| Held event repeated | 2,000 streams | 1,212 (2,656) | 1,703 (4,479) | 1,792 (5,023) | 2,149 (5,025) |
| Resumed | 3 nodes | 2,912 (4,978) | 2,939 (5,058) | | 2,939 (5,058) |
| | 12 partitions | 2,839 (4,836) | 2,912 (5,006) | | 2,939 (5,058) |
| | **50,000 streams** | **2,513** (4,338) | **2,824** (4,855) | **2,904** (4,988) | **2,939** (5,058) |
| The same before the speed work: `0ce10b1c`, five runs in an earlier series | 50,000 streams | 4,558 (4,120) | 5,114 (5,284) | 5,302 (5,414) | 5,330 (5,450) |
| **The limit** | 50,000 streams | 874 (1,003) | | **1,150** (1,208) | |

A delivery is not visible from outside the cluster, so the first effect stands for the first delivery.

### The limit
It is the measured time of [a minimal cluster](experiments/roofline/run.sh) on 12 cores of the same machine type, in an earlier series: the same kill, cold worker JVMs, states, blocking handlers, TLS and quorum fsync,
but no elections, snapshots, reads, permits, held events, backlog or background load. Its state changes travel as differences. It is the least time that we know how to reach, not a proven bound.

| `FloorDriver` | p99 of three runs | CPU seconds | First effect |
|---|---|---|---|
| `kill-direct`, with a direct codec | 1,208, 1,150, 1,136 | 12.5, 11.5, 11.5 | 486 to 572 |
| `kill`, with Jackson | 1,680, 1,423, 1,441 | 17.9, 15.2, 15.7 | 533 to 677 |

As a check, 11.5 CPU seconds on 12 cores take 0.96 s. The product's median run uses 31.8, which take 2.65 s. In its two runs without steal time, the p99 is 1.08 and 1.10 times that quotient.

### Until 90% had resumed
The median run. The kernel counted 33.2 core seconds in these 2.82 s.

| The 12 cores were | Seconds | Share | Counted as |
|---|---|---|---|
| Computing | 25.4 | 77% | User time, which includes encoding and TLS |
| In the kernel | 4.8 | 14% | System time and soft interrupts. The nodes' event loops and peer threads have 2.9 s of it, and the log's and the stores' threads 0.5 |
| Idle, with a thread waiting for the disk | 0.4 | 1% | `iowait` |
| Idle otherwise | 2.6 | 8% | 2.7 cores were idle just after the kill, and then 0.6 to 1.3 until the tail |

**What threads wait for is a core:** on average 11 ran, and 17 more were runnable.

| Threads, in seconds | Running | Waiting for a core | In uninterruptible sleep |
|---|---|---|---|
| Nodes' event loops | 14.8 | 13.4 | 0 |
| Workers' carrier threads | 4.2 | 12.0 | 0 |
| JIT: C2 in the nodes, C1 in the workers | 3.3 | 6.1 | 0 |
| Workers' socket readers and writers | 1.4 | 2.7 | 0 |
| Peer network | 1.3 | 2.6 | 0 |
| Nodes' garbage collection | 1.1 | 2.1 | 0 |
| Stores | 0.8 | 0.8 | 0 |
| Log writers | 0.5 | 2.2 | 1.1 |
| Others | 2.7 | 6.0 | 0.2 |
| **Nodes and workers** | **30.1** | **47.9** | **1.3** |

The disk took 398 MiB and about 3,660 flushes of 0.1 ms each, and the loopback carried 654 MiB. Before [state changes were committed as differences](state-splices.md) and the other speed work, they took 1,761 and 1,178 MiB.
All 50,000 states have about 140 MiB, and each event changes one number in its state.

### Why the last were last
They were at the end of their partition's queue. In the median run:

| Cause | Evidence | |
|---|---|---|
| A slower machine | The nodes used 8.0, 7.4 and 7.5 CPU seconds, and finished within 100 ms of each other | Little |
| More streams | Each node leads 16,486 to 16,765 streams, and the last node leads the fewest | No |
| A fault | No append was refused. Streams with a held event are 20 of any 500, and were 5 of the slowest 500. In the worst run they were 197 | Only in the worst run |
| Waiting for others | The slowest 500 streams are in two of the 12 partitions. Their append was acknowledged at 419 ms against 406 for all, and then they waited 2,501 ms against 1,915 | Yes |

The tail, from 90% of the streams to the last, took 115 ms, and 203 in the worst run. Perfect balance would gain less than that.
I did not measure why one partition falls behind the others, or whether the last streams have larger states.

## Against 0.3.0
Alternating runs on one machine, with the harness of `415c31af` for both builds. The host withheld about 250 CPU seconds from each run with an asterisk, set-up included, and at most 5 from the others.

| Build | `resume_p99_ms` | Median | `resume_max_ms` | CPU seconds |
|---|---|---|---|---|
| 0.3.0 | 9,682\*, 5,259, 4,505 | 5,259 | 9,780\*, 5,424, 4,589 | 88.8\*, 58.9, 51.1 |
| `415c31af` | 4,988\*, 2,904, 2,767 | 2,904 | 5,058\*, 2,939, 2,819 | 47.3\*, 31.8, 30.7 |
| The same with `--archive`, two runs | 5,201\*, 3,628 | | 5,279\*, 3,671 | 49.1\*, 40.3 |

- The medians' ratio is **0.552, which misses the floor of 0.55** by less than the noise. The pairs give 0.52, 0.55 and 0.61, and [an earlier series](storm-changes.md#result) gave 0.57.
- The archive added 213 and **724** ms, against a floor of 500. In the second pair, the nodes used 30.5 CPU seconds instead of 22.9. I did not profile that difference.

## What to do first
To be within twice the limit, the storm may use about 25 CPU seconds instead of 32.

1. **Give the nodes' event loops less to do for each stream.** The nodes use 23 CPU seconds, against 7.5 in the minimal cluster, and two thirds are on the event loops. [Their profile is flat](storm-changes.md#what-stands-between-this-and-1-s).
2. **Then the workers.** They use 9 CPU seconds, against 4.
3. **Then the start.** The first effect comes at 0.84 s. Today the cores spend that time on the appends and the JVMs' start, so shortening it alone would gain little.

A change that only removes waiting, such as better balance or a faster disk, can gain at most the 9% of idle time and the tail.
The mock providers use 3.5 CPU seconds on their own cores.
