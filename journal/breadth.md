# Breadth: large and unusual inputs

The benchmarks use events of 256 bytes to 4 KB, one to a request. These runs looked for crashes, hangs and costs that grow faster than the job, on
other inputs. The tool is in [experiments/breadth](experiments/breadth/run.sh). Unless stated, `surety cluster up` (3 nodes, 2 workers, the mocks) and the tool
shared one 8-core virtual machine, about half as fast as the reference machine. **Most figures are one run, and one machine varied by 2 times within minutes:** 1,000 warm serial
appends took 1.7 to 5.9 s. So a gain below about 1.3 times is not established, and an unchanged job is given as a control where there is one.
The current figures, of commit 05edb89, are in [the sizing guide](../docs/sizing.md). The bugs are in [bugs/scale.md](bugs/scale.md) and [bugs/breadth.md](bugs/breadth.md).

## What is checked

Processors hash their events' ids in order, and the tool computes the same hash, also after a rebuild with another multiplier. Every key of a state is compared, through all three interfaces.
Timers are counted, their names summed, and an early one fails. Listings are counted, and those of HTTP and the client checked for repeats. The client's reads check each offset and id, its tail each offset,
the CLI's the line count, and HTTP's only the final offset. The event after a worker restart is timed, but reads no key. No answer was wrong.

## Growth, when first measured

| Job | Small | Ten times as large | Verdict |
|---|---|---|---|
| Ten processors on one stream | 100,000 events: 4.1 s | 38 s | Linear. One processor takes 18 s. On 20,000 streams, ten cost no more than one |
| An event on a state of small keys, unchanged or one key changed | 3 MiB: 8 ms | 10 to 11 ms | Flat, since only changes travel |
| Change every key | 0.24 s | 3.4 s | 1.4 times the cost of each key; 1.0 in the last run |
| The first event after a worker restart | 0.10 s | 0.73 s | Linear |
| Read over HTTP | 1M: 5.4 s | 47 s | Linear |
| Append and process | 1M: 20 s | 198 s | Linear |
| Rebuild a state (05edb89) | 1M: 14 s | 101 s | Linear |
| List open obligations over HTTP | 100,000: 4.0 s | 38 s | Linear. The first page and a lookup by id are flat |
| Fire timers with one due time on one stream | 10,000: 0.17 s | 11.0 s | **Quadratic** |
| Tails of one 1 MiB event | 1,000: 1.3 s | 14.7 s | Linear |

On 05edb89, a node's peak resident memory was 1.2 GiB with 1M timers or ten processors, 1.4 GiB with 1M open obligations, 1.9 GiB with 11M events, and 2.8 GiB under the floods.
It was recorded once for each case, so not for each size, and not for the CLI or the workers that held the large states.

## Each change's own gain

| Change | Job | Before | After | Control or cost |
|---|---|---|---|---|
| Timer scans start at a whole key | 100,000 timers on one stream; 1M on 1,000 | 11.0 s; 23.8 s | 2.6 s; 14.5 s | |
| Read limiter by partition, stream and size | Small append and read beside 2,000 readers of one stream: median, worst | 3.9 s, 8.1 s | 23 ms, 0.39 s | A page over 32 KiB takes a second read. 1M over HTTP: 3.5 and 3.4 s |
| | The same beside tails | 1.0 s, 5.0 s | 26 ms, 0.44 s | |
| | Readers on 100 streams | 0.15 s, 4.2 s | 0.30 s, 2.9 s | No gain in the median |
| | Tails on 100 streams | 22 ms, 3.3 s | 106 ms, 1.5 s | The median is worse |
| | 240 reads of 30 MiB states: worst append | 13.1 s | 2.6 s | The later build has other changes too |
| The JDK's HTTP client runs on virtual threads | 10,000 single appends | 1.4 s | 0.8 s | Reading 300 MiB: 4.1 and 4.3 s. With 10,000 tails no gain shows: 1.5 to 2.9 s before, 1.5 to 1.8 s after |
| `committed_at` is parsed by position | The client reads 1M; tails them | 6.2 s; 4.9 s | 4.2 s; 3.1 s | Includes the row above. `Instant.parse` was 35% of a record's parsing |
| `append` parses while a batch is in flight, and copies events without two system calls each | 1M events | 19.9 s | 13.9 s | HTTP batches: 9.5 and 8.2 s |
| `read` fetches a page ahead, and writes blocks | 1M events | 13.4 s | 6.9 s | 2 s of the gain is the client's |
| The same for listings, with the optimizing compiler | The CLI lists 1M | 89 s | 47 s | The client gained nothing from fetching ahead: 45 and 43 s |
| A listing reads each obligation and lane once | HTTP lists 1M | 32 to 38 s | 22 to 27 s | With the client's pages of 2,000, the CLI takes 30 to 35 s |
| Large appends join the batcher 2 MiB at a time | Worst small append beside 100 batches of 10,000, on separate machines | 1.3, 1.7, 3.0 s | 0.8, 0.8, 1.1 s | The batches take 9% longer. Three alternating runs |
| Waiting reads are at most 8 KiB | 10,000 tails of one 1 MiB event | out of heap | 18 s | |
| A refused page is not read again until it fits | A small append and read beside 2,000 stalled tails | 7.8 s | 2.7 s | |
| Long ranges are read by scan | HTTP reads 1M | 12.4 s | 5.0 s | |
| `append` and `read` use the optimizing compiler | The CLI appends 1M | 32.7 s | 23.4 s | |

The last four came before the others.

## Choices

**The read limiter.** The first guess was that small reads only waited in the limiter's one queue. But appends, which never enter it, waited up to 6 s too: the 96 running reads were themselves a queue, on the
partition's thread. So the bound is now for each partition. Turns among streams alone would fail against a flood on many streams, so each read first asks for 32 KiB through a second limiter. That first read still loads one
whole record, which is the likely reason for the worse median on 100 streams of 1 MiB events. Equal waiting reads share a call; the flood gives each reader another `limit`, so that it does not profit from that.

**A tail's waiting read** could return no records at all, and leave every page to the limiter. That adds a second linearizable read to each event of each tail.
With a limit of 8 KiB, ordinary events keep one read, and 20,000 tails hold at most 160 MiB.

**The client's executor.** The tails were suspected for the 3,000 single appends/s, but the rate was similar without them, and a warm client reached 7,000. The client then used as much CPU as the three nodes together,
half of it in parking and waking threads. Its own HTTP implementation would cost less still, and was rejected as a second implementation to maintain.

| `HttpClient.Builder.executor` | 10,000 appends: median of the last 8 of 16 rounds, in two alternating runs |
|---|---|
| The default cached pool | 1.40, 1.40 s |
| `Runnable::run` | 1.34, 1.23 s |
| `Executors.newFixedThreadPool(2)` | 1.15, 0.98 s |
| `Thread::startVirtualThread`, chosen | 0.90, 0.76 s |

**100 batches of 10,000 with effects** have no hot spot: three cold nodes saturate the machine. Of their CPU, RocksDB's point reads took 12 to 18%, compilation 13 to 19%, garbage collection 12 to 13% and writing change sets 6 to 10%.
Until they were processed it took 89 and 92 s at first, and 37 s on 05edb89. That gain is not from these changes: meanwhile followers began to install change sets, and the collector changed.
Other appends seemed to wait 12 to 21 s, but the probe shared a JVM with 100 CPU-bound virtual threads. In its own process, with nodes on separate machines and no effects, it waited up to 3 s.
Refusing large batches early with 429 was the first plan. It was not built, because each retry sends and parses a megabyte again. Queueing them apart halves the wait. On the one saturated machine its gain was within the noise.

**Batch sizes.** The client merges 1,000 events and the CLI 2,000, against 10,000 in the HTTP row. Other appends waited up to 73, 34 and 224 ms beside them, so the sizes stay.

## Members

| Run | Add a fourth, a fifth: worst p99 | Drain | SIGKILL | Checker |
|---|---|---|---|---|
| [The first](scale.md) | 372, 168 ms | 55 ms | 301 ms | No violation in 650,000 events |
| 43a86ff | 488, 130 ms | 97 ms | 734 ms | None in 1,100,000 |
| 05edb89 | 1,313, 931 ms | 534 ms | 343 ms | No verdict: the script stopped the mocks while the checker read their logs |
| 05edb89 again | 738, 907 ms | 190 ms | 382 ms | None in 1,100,000 |

Adding a node costs more on 05edb89, in the 5 to 10 s after it takes its leaders. The cause was not isolated. A follower that installs change sets has not compiled the code that applies commands, the heap
now starts small, and the machines were busier: the median append at rest went from 8 to 14 ms.

The 10 GB replica took 226 s, against 103 s on the first machines. A plain TCP transfer between two of these machines reached 24 and 36 MiB/s, and writing with an fsync for each 4 MiB 164 MiB/s, so the network is the likely limit.
The copy's window is 1 MiB, and a larger one was not tried.

## Not fixed

- A state is loaded in one task of its partition's thread: 0.3 to 0.5 s at 30 MiB.
- Bursts that saturate the machine still delay other appends: 7 s beside 1M events with effects, and up to 4.8 s while 100 hosts each commit 3 MiB. Both are from the probe in the tool's JVM.
- A small append that is forwarded shares its messages with large ones, so only a client that finds leaders passes them.
- The CLI appends at 0.56 and reads at 0.45 to 0.57 of HTTP's rate. It checks the whole file first, and the HTTP row does not parse its pages. `tail` writes each line by itself.
- Each of ten processors reads the stream by itself.
- Before followers installed change sets, the lookup of event ids was 34% of the nodes' CPU while appending to a long stream, two thirds of it in partitioned filters.
