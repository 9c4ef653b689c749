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

## A takeover with 1M open obligations

A new leader read its whole index of open obligations at full speed, between the requests that had waited for the
election. Now only the first 16 pages (4,096 entries) run so, and the rest at one page in 5 ms. This is reasoned: there
was no time for a run without it, so its own gain is unknown. Its cost is that the last of a partition's 83,000
obligations is seen about 1.5 s later.

## What stands between each result and its goal

[Performance](../docs/performance.md#recovery-results) has the figures.

- **`full-restart`, 10.9 s at worst, misses even its floor.** The first append takes 2.5 to 3.1 s, and cold code the other
  6 to 8 s, against 3.6 s on warm JVMs. Four event loops made it slower than two; the suspect, not confirmed, is contention
  on the profile counters of code that waits for C2. C1 alone shows that about 3 s is the compiler's. Not tried: flushing
  the state when a burst ends (a restart can replay 10 s of log on every replica), and AOT-compiled code, which JDK 25 lacks.
- **`backlog`, 0.976 against 0.98.** The provider gets 199 to 200 requests a second. It declines 0.5% of calls and leaves
  1% ambiguous, and resolving those and the outage's doubts takes requests that apply nothing. The scheduler has at most 0.3% left.
- **`deploy-quiet`, 429 against 300 ms.** The events sent just after the kill wait for the start of a worker's JVM.
- **`long-history`, 1.41 against 1.1, in one run.** The storm's ratio is 1.23. The node kill's 1.41 is 164 ms, of which
  117 ms passed before the first acknowledged append. Keys read grow with the open obligations (335,238 against 17,779),
  and the run does not separate their cost from the stream's length. Loading is bound by the duplicate check: each event
  id probes the filter of every sorted run, 40% of a node's CPU at 16M events. One `MultiGet` for a batch is the next step.
