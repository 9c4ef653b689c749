# Breadth: large and unusual inputs

The benchmarks use events of 256 bytes to 4 KB, one to a request. These runs looked for crashes, hangs and costs that grow faster than the job, on
other inputs. The tool is [Breadth.java](experiments/breadth/Breadth.java). Each run had `surety cluster up` (3 nodes, 2 workers, the mocks) and the tool
on one 8-core virtual machine, about half as fast as the reference machine. Each figure is one run, and the machines differed by up to 2 times: 1,000 serial
appends took 4.4 to 9.5 s when warm, with no relevant change. The current figures are in [the sizing guide](../docs/sizing.md), and the bugs in [bugs/scale.md](bugs/scale.md).

## First run and last run

| Case | First | Last | Cause of the change |
|---|---|---|---|
| 10,000 tails on one stream, one 1 MiB event | a node ran out of heap | 18.3 s (23.6 s before the budget fix) | Waiting reads are at most 8 KiB |
| 1,000 tails, the same | 3.0 s | 1.3 to 2.8 s | Within the noise |
| An append and a read beside 2,000 stalled tails of 4 MiB pages | 7.8 s | 2.7 s | A refused page is not read again until it fits |
| Read 1M events of 100 bytes: HTTP, Java client, tail | 12.4, 13.2, 10.6 s | 5.0, 6.8, 4.6 s | Long ranges are read by scan |
| The same with the CLI | 36.0 s | 12.4 s | That, the optimizing compiler, and no copy of plain ASCII lines |
| Read 300 events of 1 MiB with the CLI | 15.6 s | 6.6 s | The last two |
| Append 1M events of 100 bytes with the CLI | 32.7 s | 23.4 s | The optimizing compiler. On a slower machine it still took 35.1 s |
| Append 300 events of 1 MiB with the CLI | 16.0 s | 10.6 s | The same |
| 100 parallel batches of 10,000 events with effects, until processed | 41 s | 71 and 85 s | Not comparable: one of the three nodes had died before the first. Not profiled |

## Growth

| Job | Small | Large | Verdict |
|---|---|---|---|
| Append to one stream with the Java client | first million 17.8 s | tenth million 18.6 s | Flat |
| HTTP read before the scan | 1M in 12.4 s | 10M in 161 s | 1.3 times the cost of each event |
| HTTP read with the scan | 1M in 5.0 s | 5M in 22.2 s | Linear |
| 1 MiB events with the Java client | 300 in 7.2 s | 9,600 in 305 s, on separate machines | 42 and 32 MiB/s. Compaction took 44% of the leader's CPU at 7 GB |
| 2,000 events on a host with a large, unchanged state | 1 KB: 0.29 s | 1 MB: 0.19 s | Flat, since only changes travel |
| Tails of one 1 MiB event | 1,000 in 2.8 s | 10,000 in 18.3 s | Linear |

## Choices

The waiting read could have returned no records at all, and left every page to the read limiter. That adds a second linearizable read to each event of each tail.
With a limit of 8 KiB, ordinary events keep one read, and 20,000 tails hold at most 160 MiB.

## Not fixed, or not measured

- A flood of large reads delays small ones by about 3 s, because the read limiter is one queue.
- One event to each of 10,000 tailed streams takes the Java client about 3 s, or 3,000 requests/s. The client or the tails may be the limit; it was not profiled.
- The CLI takes twice as long as HTTP batches to append: it checks the whole file first, and does not parse while a batch is in flight.
- Not measured: ten processors on a stream, state above 1 MB (the limit is 32 MiB), and a read of 10M events on the last build.
