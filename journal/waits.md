# Append and wait

## The problem
In a trial of 0.3.0, 114 of 200 state reads after an acknowledged append lacked its event, and an outcome did not name its event. A page that shows a result had to poll and guess.

## What "settled" needs
| Design | Why it lost or won |
|---|---|
| Wait until the stream has no open obligation | It never ends on a busy stream, and returns other events' outcomes. Not built |
| A replicated counter of open descendants for each event | A repeat would be one read. But every event would pay two more writes, for a wait that few have. Not built |
| The leader observes each commit | A new leader and a repeated append have observed nothing. Not built |
| **Read the stream forward from the event** | Records already name their causes: `source_offset`, `obligation_offset`, `emit_root_offset`. Nothing is stored, so any leader can answer at any time. Built |

With a scan for each wait, 10,000 waits on one stream would read about 100M records after a change of leader. So scans at one position merge, and the oldest collects the others.
Half of each step goes to the newest, so that one old repeat delays no new wait. `WaitTest` bounds the reads of 2,000 such waits.

The first version took a processor without pending events as up to date. That is wrong for one that is removed, and for one whose registration has not reached the partition: its state seemed to include every event.

A state read gets 412 at its timeout, because a stale state with status 200 is the original fault. The Java client would repeat a 5xx on other nodes.

## Measured
`journal/experiments/waits/run.sh DISTRIBUTION waits` and `large`: three nodes without an archive, two workers and an instant provider. The machine was shared, with a load average of 50 to 190 on 32 cores, so the tails are noisy.

| Milliseconds, p50 / p99, six rounds of 300 | Range |
|---|---|
| A plain append, until a live tail has its outcome | 4.7 to 5.6 / 12 to 26 |
| `wait=settled` | 4.3 to 5.0 / 12 to 25 |
| That answer, after a tail has the same outcome | -0.04 to 0.01 / 0.6 to 1.5 |

| Other requests, p50 / p99, one run | Before | Beside 10,000 waits | After |
|---|---|---|---|
| Append; waits on 10,000 streams | 2.0 / 10.0 | 2.0 / 12.9 | 2.1 / 8.1 |
| Settled append | 6.6 / 19.8 | 6.7 / 23.8 | 6.7 / 16.8 |
| Append; waits on one stream | 2.1 / 7.8 | 1.5 / 7.3 | 1.6 / 7.7 |
| Settled append | 5.9 / 13.2 | 4.7 / 13.0 | 4.7 / 12.6 |

All 10,000 then settled. They were spread over three nodes: the first try sent all to one, which holds only 3,708 with 20,000 descriptors.

| Large inputs | Time |
|---|---|
| Settled, for 1, 100 and 2,000 events in one lane | 14 ms, 182 ms, 2.4 s |
| Processed, for 10,000 events | 118 ms |
| A repeat with `wait=settled`, behind 10,000 and 1,000,000 records | 38 ms, 6.9 s |
| A state of 100,000 keys, and one `key` of it | 515 to 716 ms, 3 to 4 ms |

The repeat is the design's price. It uses point reads, and a range scan would probably be several times faster. [It was](figures-of-0-5-0.md#scenarios-that-should-not-get-worse): 3.7 times.
