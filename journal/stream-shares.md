# One stream's share of the provider side

## The problem

`bench noisy-neighbor --streams 1000 --seconds 12` on `f91f4b03`, one run on a shared 32-core machine. The quiet streams' p99 in ms:

| Case | p99 | Cause |
|---|---|---|
| Slow calls | 7,590 | One stream held the node's 1,024 permits. The limit of 512 unanswered calls ends with the first reply |
| The same, at another provider of the origin | 7,893 | It held the event loop's 1,024 connections |
| Large replies | 8,116 | Replies waited for memory while they held permits, and were parsed on the event loop |
| One target gets 429 | 21,879 | The `http` connector charged it to the account |
| 300 targets answer 503, all from the same moment | 15,980 | See [the last section](#what-is-left) |

## The rule

A call cannot be preempted, so taking turns is not enough: a stream whose calls are 800 times slower holds nearly every slot after a few rounds.
`StreamShares` is the dynamic threshold of shared-memory switches: a stream may take more while it holds at most eight times what stays free.

| Option | Verdict, by reasoning |
|---|---|
| A fixed quota | Wastes the resource when a stream is alone |
| The threshold always | A stream alone gets 8/9 of a limit that the user configured |
| The threshold only beside other streams | The first quiet stream waits for a whole slow call. **Used** for `concurrency` and reply memory, which may never be exceeded |
| The reserve on top of the limit | **Used** for default permits and connections. A stream alone gets exactly 1,024, and so do many light ones together |
| The withdrawn `StreamGate`, a queue before the provider's | It gated a waiter again after its target's token had arrived, and two waiters swapped for ever |
| A gate that counts queued waiters | Lanes that wait for a failing target would block their stream's other lanes |

A stream over its share loses its turn where it waits (`StreamFlows`). A waiter that arrives over its share with inner tokens returns them. That cannot repeat without a call,
because such a stream holds a permit, and one that holds none always passes. A timer of 25 ms unblocks streams, so that no release has to find them.
The first version spun on that timer: with only blocked waiters, nothing collected the due tokens, so the next wake stayed in the past.

## Retries

A retry is known from its obligation's attempt count, which survives a change of leader, or from its target's failures.
The first call after one failure is not a retry. Otherwise, at a provider that fails 20% of calls, doubts would pile up until their key windows pass.

A node cannot enforce the tenth by itself, since a node with only retries had half of the issuer's tokens. So it reports `retry_demand_count`.
The node's 1/14 and the issuer's 1/35 add up to a tenth. Counting only the tokens of nodes without retries would be exact, but can starve a node.
In virtual time, 300 failing targets beside a backlog take 7.1% of 200/s on one node and on three.

A probe used to hold its account's slot while it waited for the provider, which left the choice between blocking the account and taking 40% of the limit.
It now has the provider's turn first.

## A 429 without a scope

The withdrawn `RefusalHistory` had four extents and a window of 32 replies, which one stream with many targets fills by itself. Three sets of the last three names replace it.
This is a guess about the provider, but it affects only when calls happen, and `throttle_scope` replaces it with a declaration.

| First reaction | Verdict, by reasoning |
|---|---|
| Pause the account | One second of 20 delays 5% of the quiet events |
| Delay only the lane | That `Retry-After` is capped at a minute, is not shown, and no resume ends it |
| Lower the target's rate | Under a real account limit, every target would soon have a low rate of its own |
| **Pause the target at the same rate** | Used. With a moving limit in virtual time, over 93% is used with 1 to 64 targets, and under 2% of calls are throttled |

## The adaptive rate

`AdaptiveRate` is that of [the withdrawn features](withdrawn-features.md), whose patch has its comparison. The calls accepted between two throttled ones measure the limit.
Nodes of 0.3.0 send no `throttled_count`, so each of their reports counts as one. With two of three such nodes, `AdaptiveRateTest` still uses over 93% with under 2% throttled.

### One or two targets
`AdaptiveRateTest` allowed 4% of throttled calls for them, because "their rates have no configured bound". That was a wrong guess: they had no rate at all. Shorter pauses showed two defects.

1. A throttled call that began within a pause counted for the previous cycle, although a pause at the same rate has none. Each node's 429 extended the pause, so the rate was never lowered.
2. A target gets its scope at its first refusal, so its measured rate was 2 to 4 a second instead of 100. The other target then took the whole limit, and its 429s kept the first one low.

Two targets share a moving limit, in virtual time. Each cell has the share of the limit used, the share of calls throttled, and the slower target's part of its fair share:

| Build | `Retry-After` of 1 s | 100 ms | None |
|---|---|---|---|
| Before | 1.02, 3.5%, 0.98 | 1.01, 43.7%, 0.05 | 0.86, 1.2%, 0.06 |
| The first cycle can begin within a pause | 0.94, 1.0%, 0.20 | 0.96, 1.7%, 0.65 | 0.86, 1.2%, 0.06 |
| **Also, a new target's estimate is its provider's rate** | 0.98, 1.2%, 0.71 | 0.98, 1.7%, 0.59 | 0.98, 1.8%, 0.81 |
| The provider's rate at any age | 0.97, 1.3%, 0.89 | 0.97, 2.1%, 0.96 | 0.98, 2.1%, 0.86 |
| The row in bold, and any second 429 within 10 s lowers the rate | 0.97, 0.8%, 0.87 | 0.97, 1.8%, 0.92 | 0.96, 1.6%, 0.92 |

The last row is fairer, but by reading it would slow a target for two unrelated 429s. **The cost:** one of eight targets with a real limit of 1 or 5 a second gets 17 to 31 replies of 429 in its first minute, instead of 10 to 19.

## Due timers

Listing the shared resources showed that due timers fired strictly by due time, 128 for each log entry. So a timer behind 9,000 of another stream waited for 70 entries.
A second cursor now passes over the streams with a backlog. A stream that it has passed stays passed until the first cursor arrives, which keeps that stream's timers in order.

## Result

One run each, on a 32-core machine that builds and other benchmarks shared, with zero violations. The changes were not measured separately, but each case depends on a different one.
"Reduced" is `--streams 1000 --seconds 12` on unpinned cores, at `5720eed4`. The full runs had priority, and are of a build just before it. The quiet streams' p99 in ms:

| Case | Before, reduced | After | Without the neighbor | Size |
|---|---|---|---|---|
| Slow calls | 7,590 | 130 | 64 | full |
| The same, at another provider of the origin | 7,893 | 250 | 52 | reduced |
| Large replies | 8,116 | 26 | 12 | full |
| One target gets 429 | 21,879 | 80 | 94 | reduced |
| 300 targets answer 503 | another workload | 136, with a `retry_share` of 0.074 | 13 | full |
| Hanging targets | 15 | 75 | 38 | reduced |
| 9,000 obligations an event | 1,686 | **1,012** | 106 | reduced |
| Large events | 539 | 153 | 21 | reduced |
| Stalled connections | 431 | 125 | 28 | reduced |
| Emit loop | 36 | 23 | 33 | reduced |
| Hanging processor | not kept | 149 | 31 | reduced |

The case with 9,000 obligations took 457 ms in a full run with priority at `5a4578f7`. Its appends are slow too, which suggests the event loop and not the permits. It was not profiled.
Under a load average above 130, an earlier reduced run of slow calls took 2,288 ms.

`bench throttle` at `5720eed4` used 0.952 of the real limit, with 0.7% of calls throttled, and recovered in 2 s.

## What is left

If 300 new targets fail at the same moment, 8 failures come in a row and open the provider's breaker. It then probes with their doubts, which keep failing, and tries a new obligation
after 2, 8 and 32 s. In virtual time that stopped healthy work for up to 35 s. More first sends as probes would put more obligations in doubt in a real outage, so it was not changed.
The first version of the benchmark's case did this. Its targets now begin to fail over 20 s.

## Seeds

`SchedulingSeedSearch` found no failure in seeds 1,000,000 to 1,029,999 of `noLaneIsStrandedByAnyMixOfFaults`, nor in 37,000 seeds of `limitsHoldThroughFailoversAndMessageLoss`.
Both now also draw streams with many lanes and 429s without a scope.
