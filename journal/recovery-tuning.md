# Recovery: restarts, backlogs and long histories

The first measurements of these scenarios with 12 cores for the cluster, and what followed from them. The machine is a
32-vCPU AMD EPYC VM whose other 16 cores and disk had other work, and the same build of `full-restart` took 5.3 s once and
8.5 s half an hour later. So the single runs here show only large differences.

## At `baseline`

One run each, with zero violations.

| Scenario | Result | Floor | Goal |
|---|---|---|---|
| `backlog` | utilization 0.979, first request 1,995 ms, no 429, quiet streams 222 ms | 0.90, 10,000, 0.02, 5,000 | 0.98, 4,000, 0.002, 1,000 |
| `node-kill` | 377 ms | 3,000 | 1,000 |
| `deploy-quiet` | 306 ms | 1,500 | 300 |
| `full-restart` | 9,703 ms | 10,000 | 5,000 |
| `rolling-deploy` | 40 ms | 100 | 100 |
| `hot-stream` | 15 ms; the catch-up of 2M events took 43 s | 1,000 | 100 |

On a starved machine, `backlog` had lost most of its utilization in the first 8 s, and the suspects were leader
balancing, the issuer's start-up wait and the limit on a node's reserved tokens. All three were wrong guesses: with its
cores, the provider got 204, 195, 200 and 198 requests in the first four seconds, and a restart elects four leaders on
each node, so nothing is transferred. None was changed.

## `full-restart`: the compiler takes the cores

At `baseline`, from the kill: the old processes are gone at 0.4 s, the first append is acknowledged at 2.8 s, and the
50,000 events then need 7 s, against 4 s on warm JVMs. In a profile of a node's first 8 s, 52% of the CPU went to the JIT
compilers and 26% to the event loops. Each JVM sizes its compiler pool as if it had the 12 cores to itself.

| Build | Change | `resume_p99_ms`, each run |
|---|---|---|
| `baseline` | none | 9,703 |
| | C1 only | 7,815 |
| | The AOT cache's method profiles unused (`-XX:-AOTReplayTraining`) | 11,726 |
| | Cache trained at full load | 17,167 |
| With the head cache, ParallelGC and smaller inlining | none | 9,056, 8,835 |
| | No AOT cache | 10,192 |
| | Cache trained at full load | 8,535, 9,563 |
| | C1 only | 6,723 |
| | One C2 thread (`-XX:CICompilerCount=2`) | 5,345, and later 8,452 |
| | One C2 thread, and the cache trained at full load | 6,721 |
| With four working event loops, not two | Three C2 threads, the JVM's default | 11,052, 12,269, 12,894 |
| | **One C2 thread** | **8,775, 10,600, 10,878** |
| | One C2 thread, `--threads 2` | 8,957, against 10,156 in the next run without it |
| | C1 only | 6,996 |
| | One C2 thread, and less profiling while it is busy (`-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0`) | 12,624 |

The 5,345 ms was first taken for the flag's gain, but the machine was quieter then. The two sets of three put the gain at
about 1.7 s. C1 alone gives up peak speed for good, whereas
one C2 thread only delays it. `deploy-storm`, 13 s after the nodes start, took 3,222 ms with it and 3,067 ms without
in one run each, and 3,055 against 2,823 ms in medians of three.

Training the cache on a whole restart at full load (`experiments/recovery-tuning/full-load-training.patch`) was meant to
give the hot methods their profiles in advance. It never won, and it took 49 s instead of 29. The likely cause, not
confirmed, is that more trained methods mean more compilations during the very seconds that count.

## `full-restart` again: the interpreter

Everything in this section ran two clusters side by side on one 32-vCPU VM, 12 + 4 cores each
(`experiments/recovery-tuning/run_variants.py`). Repeats of one variant differ by up to 15%.

The suspect had been contended counters in profiled code. That was a wrong guess: turning the profiling off gained nothing.
A profile for each second, on a slower 8-core machine, showed the event loops **in the interpreter for about 45% of their
samples** through the first half of the restart. The only C1 thread got a third of a core, and its queue was the critical path.

| From the kill, with one C1 and one C2 thread | |
|---|---|
| 0.2 s | New JVMs start |
| 2.1 s | The first append is acknowledged |
| 4.3 s | 7 to 11% of the appends are acknowledged |
| 9.5 to 10.5 s | 99% of the streams have resumed. The nodes used 101 to 110 CPU seconds: event loops 50, C2 20, C1 10 |

HotSpot gives C1 a third of its compiler threads, so more C1 threads bring more C2 threads, which spend the gain. With
an AOT cache, a trained method starts in tier 2 and is considered for C2 only when its counter notifies the JVM. Raising that
interval from 2^11 to 2^18 calls (`Tier2InvokeNotifyFreqLog`, "late C2") cuts C2 from 20 to 5 CPU seconds.

| Build | Compiler threads | Other change | `resume_p99_ms`, each run |
|---|---|---|---|
| Every replica applies commands | 2 | none | 9,462, 10,535, 10,382, 11,222, 9,966 |
| | 2 | C1 only; the same with one thread | 7,430; 8,140 |
| | 2 | Tier 2 only | 8,951 |
| | 2 | No profile updates; no branch profiles | 10,067; 9,944 |
| | 2 | `Tier2ProfileDelayFactor=5000`; tier-3 thresholds about 10 times higher | 10,802; 9,350 |
| | 2 | Two event loops | 8,810 |
| | 6 | none | 9,265, 9,586, 9,143, 9,675 |
| | 12 | none | 10,833 |
| | 6 to 24 | Notification at 2^14 or 2^16 | 12,520, 10,679, 10,248, 9,736, 11,510 |
| | 12 | 2^16 with less C2 inlining; less C1 inlining; `AOTCompileEagerly` | 8,978; 11,341; 10,581 |
| | 12 | 2^20, and tier-4 thresholds 10 times higher | 10,095 |
| | 6; 12 | Late C2 | 8,498, 8,944; 8,877 |
| | 6 | Late C2 with default inlining and traps; with 4 collector threads | 9,645; 7,200 |
| Followers install changes | 2; 6 | none | 9,409; 10,670, 10,674 |
| | 2; 6 | Threads wait for C1 instead of interpreting | 11,216; 10,262 |
| | 6; 12 | The same, with late C2 | 9,776; 8,517 |
| | 6 | Late C2; with 4 collector threads | 9,278, 8,867; 8,984 |
| | 12 | Late C2 | 7,922 |
| `5ff1131` | **12** | **Late C2**, the parallel collector | 9,089, 9,270, 8,604 |
| | **12** | **Late C2**, G1 with a young generation of 256 MiB | **8,892, 9,248, 8,373** |

The first build's 6-thread runs with late C2, its last two without a change, and all runs of
the second build include the flush described below. The kept flags gain about 1.3 s against the median of the first row, but the
builds differ too, and the one run with the old flags on the second build took 9,409 ms. The 7,200 ms did not repeat.

What it costs elsewhere, as `deploy-storm`'s p99:

| Node's AOT cache | 2 threads | 6 threads | 6 threads, late C2 | The JVM's default, 4 |
|---|---|---|---|---|
| Used | 4,154, 3,708 | 4,508, 3,070 | 3,746, 3,280 | |
| Not used | 2,739, 2,764 | 2,518, 2,594 | | 2,529, 2,661 |

The first runs with 2 and with 6 threads in the upper row shared a minute in which the host withheld 58 CPU seconds. The surprise is
that **the cache itself slows a storm half a minute after the start**, by 0.5 to 1 s, with the old flags too. The likely
cause is that trained methods stay longer in tier 2. So the new flags apply only with the cache, and without it the JVM sizes
its compiler pool again. Steady throughput and latency with the cache and late C2 were not measured.

### Less replay: not kept

`experiments/recovery-tuning/flush-after-burst.patch` flushes a replica to disk within 2 s of the end of a burst. In five
pairs, the first append came 160 to 390 ms sooner each time, but the p99 did not move: 11,354, 10,839, 10,045, 9,278 and 8,867 ms
with it, against 10,382, 11,222, 9,966, 9,427 and 9,559. Presumably the replay warms up code that the storm needs anyway.

## Catching up with a long stream

A processor that was far behind got 256 events for each commit, each read by its own key: 46,000 events/s, or 18 minutes
for the 50M events of `long-history`. Two changes, measured together:

- Ranges of 32 records or more are read with one RocksDB iterator, bounded in bytes. The API's reads use it too. The first
  version assumed that a record never changes, but settling an obligation rewrites its record, so each scanned key is also
  looked up in the write-back buffer. That was found by reading the writers, and `CatchUpTest` now covers it.
- A host's deliveries double, up to 4,096 events, while it processes them whole with few outputs. A fixed 4,096 was
  rejected: a worker returns a partial result after 50 ms, so a slow processor would have most events read many times,
  and a commit with 4,096 obligations would block its partition.

In `hot-stream`, the catch-up of 2M events went from 43 s to 17 s, and the hot stream's p99 from 15 to 73 ms. That is one run
each, with every other change since `baseline` included.

## Loading a long stream

Each event id probes the filter of every sorted run, which took about three quarters of the partition's thread. Now an append of
256 events or more sorts its ids and shares the lookups with the common pool. On an 8-core VM that ran the whole cluster,
the last 6M of 12M events loaded at 53,000 events/s against 34,000, in one run each. The faster run also had filter
partitions of 16 KiB instead of 4. Those were not kept, because a cache miss would read four times as much and their own gain is unknown.
On 12 cores, the fifth to seventh million load at about 90,000 events/s.

The plan had been one `MultiGet`. RocksDB's Java `multiGetAsList` has no status for each key, and a failed read that
looked like an absent id would store a duplicate, so it was not tried. The partition's thread is now idle half of the time.
The loader waits for the processor, which takes one delivery of at most 512 KiB at a time.

## A takeover with 1M open obligations

At first a new leader read its whole index of open obligations at full speed, between the requests that had waited for the
election. Then only the first 16 pages (4,096 entries) ran so, and the rest at one page in 5 ms. But a lane's head costs three more
reads, so those 16 pages still fell into every step of the waiting requests. Now a leader that has had any command pauses
for 50 ms after each of them. The cost is that later obligations are seen up to 0.8 s later.

The node kill's p99 in `long-history`, in ms, with 50,000 / with 1M open obligations. Each run had its own 8-core VM, and
the last row's build paused even when the leader was idle.

| First pass | 12M events | 1M events | 1M events |
|---|---|---|---|
| Full speed | | 264 / 277 | 688 / 425 |
| 16 pages at full speed, then 5 ms a page | 812 / 610 | 500 / 608 | 381 / 437 |
| **16 pages at 50 ms, then 5 ms a page** | 462 / 472 | 406 / 424 | 374 / 309 |

The first column was taken for a gain of 140 to 350 ms. The others do not confirm it: the fastest run had no pacing at all, and
the VMs differ by more than the rows do (their storms without a history took 4.9 to 11.0 s). So **the pacing's own gain is not shown**.
All eight ratios are between 0.62 and 1.22.

## Did standby loops slow recovery?

`node-kill` took 511 ms at `b49eb52` against 276 at `2bc6c33`, and `deploy-quiet` 793 against 274, but in different sittings. Alternately, no regression shows:

| p99 or longest pause, ms | Earlier | `93b9338`; `539e126` in the last row |
|---|---|---|
| `node-kill` | `2bc6c33`: 294, 308, and one run cut off by a time limit | 263, 247, 310 |
| `deploy-quiet` | `2bc6c33`: 282, 5,716, 1,328 | 615, 261, 306 |
| `deploy-storm` | `2bc6c33`: 2,719, 2,554, 2,597 | 2,647, 2,743, 2,420 |
| `rolling-deploy` | `b49eb52`: 578, 330, 66 | 42, 84, 171 |

The 5,716 and the 578 had 118 and 270 s of steal time. The first of those had no finite maximum and no violation, which fits an event whose TTL passed before its first request.
That was not confirmed. `rolling-deploy` misses its floor whenever cores are short: 133 to 183 ms on 6 cores (153 and 206 at `b49eb52`), and 139 to 172 on 12 that a soak shared.

## What stands between each result and its goal

[Performance](../docs/performance.md) has the figures.

- **`full-restart`, 8.9 s against 5 s.** The nodes use about 87 CPU seconds, against 25 in a warm storm: event loops 46, C1 10
  and C2 5. The first append takes 2 to 3 s, and the profile of the main thread is flat. C1 alone reaches only 7.4 s, so no compiler
  flag closes the gap. It needs compiled code in the AOT cache, which JDK 25 lacks, or half the work for each event.
- **`backlog`, 0.976 against 0.98.** The provider gets 199 to 200 requests a second. It declines 0.5% of calls and leaves
  1% ambiguous, and resolving those and the outage's doubts takes requests that apply nothing. The scheduler has at most 0.3% left.
- **`deploy-quiet`, 275, 338 and 925 against 300 ms.** The events sent just after the kill wait for the start of a worker's JVM.
  In the third run the p99 was 1,405 ms before the kill too. Waits behind ambiguous calls are the likely cause, which was not examined.
- **`long-history`, 1.29 and 1.23 against 1.1**, with 8M events at `5ff1131`, on G1 and on the parallel collector. The storms' ratios
  are 1.07 and 1.23, with 11 and 27% more CPU on the nodes. In profiles of such storms, RocksDB reads take 11 to 14% and compaction 5 to 7%.
  The node kills' ratios are 1.29 and 0.80: each divides two times of about 400 ms, so 100 ms of noise moves it by 0.25.
  With the full 50M events at `05edb89`, the storms' ratios were 1.35, 0.96 and 1.05, and the node kills' 0.92, 0.97 and 0.94.
  At `a866b69`, beside other work, they were 1.21, 1.22 and 0.99, and **2.14**, 1.19 and 1.02. In the first run the median stream resumed after 270 ms and the slowest tenth after about 670,
  which fits one partition with a late leader. The nodes' logs were not kept, so the cause is unknown.

## The late partition after a node kill

In several timelines, three quarters of the streams were served 100 to 400 ms before the rest. The guess was a split vote. With JRaft's log on, in the two kills of one `long-history` run
with 3M events, every election ended within 14 ms of the first pre-vote. Two other causes showed:

- Both times, one survivor won three of the four partitions, and the balancer moved a leader 73 and 109 ms later, once that of a partition that had just failed over.
  The balancer now waits 1 s after a node becomes unhealthy. The transfer and its pause still happen, but after the failover's backlog, and so also after what `node-kill` measures.
- Young collections take up to 335 ms while the benchmark creates its hosts and 1M open obligations. One on the survivor with a single new partition would give the same timeline.

The kill of 675 ms did not recur, so neither is proved to be its cause.

## Recovery on oversubscribed cores

Chaos seed 1 **failed** at `36ca2d8` with `NO_RECOVERY`: 133 s after a node was killed, it still reported a partition without a leader. Its history was therefore not checked.
The other 19 seeds and 10 vendor seeds passed. Three chaos runs, each with its own cluster and load, shared 8 cores with the simulation. That had been started with `nice`,
but in another scheduler autogroup, so it competed with them on equal terms.

The restarted node needed about 60 s to open its port and 25 more to catch up. It then got leaders, and three of its event loops waited for 8 s at their first use of `EvidenceMessages`,
presumably for that class's initialization, which creates an `ObjectMapper`. In the last 40 s the logs show a leader for every partition and no election. The message
means only that a partition's statistics did not arrive.

| Build | Cores | Seeds | Longest recovery, s | Result |
|---|---|---|---|---|
| `36ca2d8` | 8 for three runs and the simulation | 1, 2, 3 | Over 133, 73, 83 | Seed 1 failed |
| `a866b69` | 8 for three runs and 8 busy loops | 1, 2, 3 | 131, 129, 79 | Passed |
| `36ca2d8` | 8 for one run | 1 | 8 | Passed |

So the earlier build is about as slow when starved, and no regression shows. The third row is a control, and does not undo the failure. Nothing was changed: under such overload,
a cold node gets its leaders back 5 s after it is healthy, whether or not it can serve them.

With [the consensus core](consensus-core.md) and [the controller](cluster-control.md) (`6ec7502`), [the same setting](experiments/recovery-tuning/oversubscribed-chaos.sh) of three runs and 8 busy loops on 8 cores
passed seeds 1, 2 and 3 in its one run, under the stricter recovery and expiry checks. The harsher setting of 4 cores, in which JRaft failed all three, was not repeated.
