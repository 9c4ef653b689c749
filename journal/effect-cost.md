# What an effect costs the nodes

Unless another scenario is named, figures are of `deploy-production` on 12 cores of a 32-vCPU Intel machine whose other cores were busy. One build used 20 to 28 CPU seconds on the nodes there, depending on the minute.
So a small change is judged by its share of the nodes' samples in async-profiler, or by a count. Every checked run had zero violations.

## Why commits missed their permits
Three fifths of a storm's effects [came in its last quarter](storm-changes.md#what-stands-between-this-and-1-s), and the earlier guess was that 1,024 permits are too few while commits are slow.
[Counters](experiments/effect-cost/add_counters.py) showed another cause. Except for the first row, these are single nodes at the height of the storm:

| | Before | After |
|---|---|---|
| Commits without a permit, in the whole storm | 60% | Under 0.5% |
| Permits held, of the limit | 3,529 of 3,529 | 2,117 of 4,096 |
| Of those, calls that waited for a connection | 2,692 | Under 400 |
| Wait for a connection, ms | 164 to 350 | 5 to 55 |
| From the write until the partition had the reply, ms | 50 to 130 | 10 to 23 |

The provider answers within a millisecond. But a connection carries one call for each poll of the sockets, and a saturated loop polled only between bursts of 12 to 20 ms. Its 30 connections then carried a third of what it committed.
The reply also waited in the partition's queue, behind the results of workers. Once one lane queues for a permit, no commit gets one, so each later call needed the lane's reads, the fair queue and a command in a later entry.

- **The loop polls again while that serves waiting calls**, for at most as long as its last burst, and 10 ms. It never waits idle, so a slow provider costs the partition nothing.
- **Replies precede the partition's other tasks.**

| Options that were not built | Why |
|---|---|
| More permits | They would only lengthen the queue for connections, and leave more doubts after a crash |
| More connections | A handshake costs as much as ten calls, and the loop would need about three times as many |
| Pipelining | A reset would put every request behind the first in doubt |

**A wrong guess:** I expected fewer handshakes, and got 750 instead of 450. Their backoff measured one turn of the loop, which was now often a short one. It now measures eight, and a later storm had 340.

## Each change

| Change | Before | After |
|---|---|---|
| The two changes above: `reconcileLane` after a grant | 1.0% | 0.4%, which is the backlog's provider |
| No pattern is compiled for a reply, and an empty body is not parsed: reading a reply | 2.2% | 1.0% |
| A commit without a permit adds no lane, a lane knows its head's offset, and an emptied lane is removed without a read: `reconcileLanes` | 1.5% | 0.3% |
| `StartAttempt` with an offset does not read its lane's ends: applying it | 1.2% | 0.8% |
| The rescan of all lanes waits up to 10 s for a burst to end. It had fallen into the storm, and also made the buffered index a tree | 1.1% | 0 |
| A distant kill timer moves at most every 100 ms | 0.2% | 0 |
| One timeout timer for a call, a budget without a set of its reservations, and no set for a stream's one waiter | 0.5% | 0.1% |
| The backoff of eight turns: samples in handshakes and connects | 224 | 109, with `--archive` |

The shares are of one profile before and one after the first seven rows, so the rows of the reconciler include each other's effects.
In one pair of runs, with the patterns fixed in both, those changes took the p99 from 2,634 to 2,340 ms, the median from 2,251 to 1,691, and the nodes from 19.7 to 18.0 CPU seconds.

Later, and each under 0.3% before: a request's path is checked without a stream or a pattern, an unsigned lookup draws no random id, and a call allocates about ten lambdas less. They were not measured again.

## Other scenarios
One run each, of `4039806d` and of that commit with these changes. The build for `noisy-neighbor` had other changes too.

| Scenario | Before | After |
|---|---|---|
| `throughput --keys uniform --rate 20000 --seconds 20`: events for each CPU second | 2,349 | 2,339 |
| The same: effect p99, ms | 76 | 63 |
| `noisy-neighbor --neighbors fan_out --seconds 12`: the quiet streams' p99, ms | 210 | 199 |

**So no gain in throughput was shown.** Below saturation commits should already get their permits, and the 2 to 3% that the profile promises there is less than two runs differ on this machine.

## Lost
[A queue of their own for the results of workers](experiments/effect-cost/worker-queue.patch), with half of each burst, was to let log entries pass them and so shorten commits. One run each:

| | One queue | Two queues |
|---|---|---|
| From the permit until its attempt was committed, ms | 18 to 119 | 18 to 191 |
| Wait for a connection, ms | Up to 57 | Up to 247 |
| p99, ms | 2,384 | 2,736, while the workers also used a quarter more CPU time |

Commits did not become shorter, and bursts of twice the length left the connections half the turns.

## What is left
Shares of the nodes after the first seven changes:

| Step | Share | What stands in the way |
|---|---|---|
| Writing replies and requests, and reading sockets, in the kernel | 6% | One write and one read for each HTTP/1.1 exchange. On the loopback, a write includes the receiver's TCP code |
| TLS records, including those of workers | 3% | |
| Decoding, routing, parsing and answering an append | 5% | No part has 1%. Most appends also precede the new workers' start, while two cores are idle |
| Applying an attempt and its evidence | 4% | Settling writes two records and a head. The obligation's record is parsed for the call and again for the outcome, 0.7% together |
| Permits | 1.5%, and 0.9% on their own thread | Three steps under the node's lock |
| Building a request, and reading its reply | 2% | |

With `--archive`, every attempt follows an upload, so its lane is reconciled once and reserved by a further command. That is about 3%.

Not built: an attempt as a field of its commit, which would save a command and two changes of an index, about 1%, but needs a new rule in every reader of the log.

The new schedule made the simulation find [an unknown outcome that a repeat could have resolved](bugs/late-rejection-ends-repeats.md).
