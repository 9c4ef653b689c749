# Stable under load

Six machines that lost a zone [fell further behind](zone-loss.md) than their lack of CPU time explained. Four things turned a slow commit or background work into a lower rate of appends: the admission window, the single entry in flight, moves of replicas, and a backlog's calls.
Unless stated, a figure is one run on a 32-vCPU Intel machine whose other cores were busy, so only large effects show. Its kernel has no `netem`, so [a shim](experiments/stable-under-load/slow_sync.c) delayed each `fdatasync` instead.

## Fixed windows on an event's path
| Window | Verdict |
|---|---|
| 240 appends for each partition | The limit from 137 ms at 1,750 appends/s. It now grows |
| One entry in flight under load | A command waited for up to two commits. Entries of 64 commands or more now overlap, a third of the commit time and at least 25 ms apart |
| Two forwarded messages for each partition | A message leaves that window after 20 ms. Unchanged |
| 512 deliveries for each worker and partition | A result returns its credit before its commit. Unchanged |
| 1,024 permits | They already grow with the commit time. Unchanged |
| 2,048 connections from the generators of `zone-loss` to a node | The scenario's own. A survivor's 10,500 appends/s need a mean latency under 195 ms, whatever the node admits |

## The admission window
The window grows with the square root of the commit time over 50 ms, up to four times, and not within 5 s of a late effect. In virtual time, a partition now admits about 3,400 appends/s at 100 ms instead of 2,400, and carries 1,500 at 300 ms, where the base window admits 800.

**Linear growth lost** ([patch](experiments/stable-under-load/linear-growth.patch), which also measured lateness by the mean commit and let appends pass every backlog). On saturated cores the commit time follows the window, so the window fed itself up to its limit, and the time that counts as late grew with it.
With the root, that loop has a fixed point. `overload --rate 30000 --seconds 12 --streams 50000`, batched producers:

| Machine | Build | Outcomes a second | Effect p99, ms |
|---|---|---|---|
| 32 AMD vCPUs, of which the host withheld 4 to 7, beside another cluster | Before | 24,404, 26,920 | 3,087, 2,942 |
| | Linear growth | 15,929, 22,935, 23,753 | 10,681, 8,452, 5,163 |
| The Intel machine | Before | 53,187 | 1,813 |
| | The root, with overlapping entries of any size | 44,836 | 2,092 |
| The same, later | Before | 48,412 | 1,979 |
| | All of this page, and the other changes of the same day | 76,563 | 1,583 |

The last row's gain is presumably that of the other changes, and the kept rules were not measured alone.

With a mean of 50 ms added to each `fdatasync`, and 2,000 appends/s on each of three partitions, linear growth and overlapping entries cut the median append from 164 to 126 ms, and left the p99 at 330. That load is just at the old limit. The kept rule was not measured that way.

**A wrong guess** was that the test of ten obligations for each event had failed because of the growth. Without growth, the backlog also swung between 20 and 11,000 lanes, and the test samples it once. A window that has shrunk for a fan-out above 2 now reopens to the size that the outcomes sustained, and by a tenth every 250 ms. The swing is then 70 to 2,400.

## Moves and repairs
In `growth --seconds 10 --rate 5000 --streams 30000`, the log showed one partition getting three new replicas within 2.3 s. A move ended once its replica had the log, so the third move had to give the leadership to a replica that had just received the whole log, in a JVM that had just started.
A move between running nodes now ends only once its replica has applied them.

| | Append p99 and maximum while replicas move, ms | Until the balance, s |
|---|---|---|
| Before, under a profiler | 2,837, 4,372 | 12.1 |
| After | 200, 406 | 16.4 |
| With the rest of this page, and other changes of the same day | 142, 381 | 13.8 |

What is left is presumably the [cold JVM](scale.md#the-pause-of-a-new-node).

A repair does not wait for that, since a saturated node might never catch up. Instead a node copies one replica at a time from 128 MiB. Four copies share its rate limit and its peer connections, so each takes longer, and has that much more to catch up afterwards.
On separate machines, the survivors had carried the load until 16 copies began at once. With 4 copies, and with followers that install their leader's changes, they kept up, and redundancy took 89 s instead of 78. The two changes were not measured apart.

Slowing a copy further was rejected, because that lengthens the catch-up. A lower OS priority for compactions was not tried.

## A backlog's calls
A resumed provider's backlog took every permit. Slow commits then raised the permit limit, which made the rounds longer still. `BacklogGate` holds the permit of an obligation over 5 s old while the log's commands and the provider's calls in flight number 512.
A fixed limit alone would let a busy log starve the backlog, so each new obligation earns 1.25 sends, and no permit is held for over 5 s.

[resume-backlog.py](experiments/stable-under-load/resume-backlog.py) pauses a provider for 16 s at 10,000 events/s on three nodes:

| Build | Append p99 in the 10 s after the resume, ms | Peak connections | Open after 2 s, of 161,000 |
|---|---|---|---|
| Before | 279 | 9,243 | 58,222 |
| A limit on the log's commands only | 224 | 9,576 | 57,130 |
| The kept rule, and other changes of the same day | 149 | 10,095 | 45,651 |

The first limit gained nothing that this run resolves. By the code, calls that awaited their reply did not count, and credit from the pause started a burst. The kept rule changes both. Each run also had 41 to 58 requests without results, of 18,400, whose status the script did not record.

**The connections are not fixed.** Twelve partitions may still have 512 calls each, before new obligations and their credit, and each event loop has its own pool. A lower limit would slow the backlog of a slow provider, so a limit for each origin across a node's loops is the next thing to try.

This machine drains the backlog in 3 s, so it shows the connections, but not the p99 of 5 to 8 s on separate machines. On the AMD machine above, where 12 cores did not even carry the load, the p99 after the resume was 4.5 and 5.3 s before, and 2.9 and 3.3 s with linear growth and no gate.
