# Overload, and sharing the way to the log

At three times its sustainable rate, release 0.3.0 acknowledged nearly every append, while effects fell from 14,000 to 2,200 a second and 32 leaders were replaced as sick.
Appends and the later steps of accepted events shared one FIFO queue, and an append needs one round of the log where its effect needs two more. So new work displaced accepted work.
[Admission](../docs/internals/architecture.md#admission) has the resulting rules. The window and its controller come from the [withdrawn patch](withdrawn-features.md), whose journal has their tuning.

All figures here are single runs on a 32-core machine that ran builds and tests meanwhile, with a load average of 60 to 190. The cluster had 12 cores. Differences under a third mean nothing.

## What each part gains
`bench overload --rate R --seconds 20` or `25`, with the switches of [variants.patch](experiments/overload/variants.patch). These runs used an early producer, whose refused remainders took its connections, so they offered less than five times the rate.

| Build | Load | Outcomes a second | Effect p99, s |
|---|---|---|---|
| Before | Single appends | 8,850 | 18.0 |
| Before | `/v1/appends` | 4,996 | median 29.7 |
| A fixed window | `/v1/appends` | 22,907 | 12.7 |
| A window that follows the lag | Single appends | 31,780 | 2.2 |
| The same | `/v1/appends` | 33,701 | 3.1 |
| The same | `/v1/appends`, repeated after 100 ms whatever `Retry-After` says | 40,294 | 2.1 |
| The same | Five obligations for each event | 20,875 | 25.6 |
| Also counting obligations, and with a tolerated backlog | Five obligations for each event | 39,838 | 6.9 |

No leader moved in any of these runs, those before the change included. So they did not reproduce the 32 replacements, and the rules for sick nodes are unchanged:
they already ignore a loop that is merely busy, and compare a node with the others. What admission removes is the backlog that could make one node an outlier.

## The measure of lag
| Option | Verdict |
|---|---|
| The age of the oldest host that waits for a worker | Misses the wait for permits, and one hung processor would throttle every project |
| The duration of a log round | Sees only the node's own saturation, but needs a guess at what a round costs on this disk and network |
| **From an event to its first attempt, read when the obligation is settled** | **Used.** It covers every stage. Work that does not finish gives no sample, so an outage needs no rule. It needs no hook in the dispatcher or the reconciler |

Lag only sizes the window, and never refuses by itself. That makes a false signal cheap: if the cause is outside the node, rounds stay short and a small window still admits thousands of appends a second.
Each stream counts once in an interval, so a hot lane is no lag. Neither is the wait for a limit that the user declared.

## A deploy is recorded, not inferred
The patch told a burst from overload by whether the same streams returned, with two hash sets and five constants. A leader knows when a worker connects or leaves, so that fact replaced the detector.
**The cost:** a deploy during overload suspends the controller for 10 s, and the backlog of that time is then tolerated until the overload ends. The fixed window still applies.

## Two wrong guesses
1. **That a sixteenth is small enough.** With five obligations for each event, 15 appends a round are still twice the capacity. From a lateness of 2, the window is now divided by the measured obligations for each append.
2. **That a shrinking backlog marks the end of an outage.** That rule kept the window open while old work drained. But the controller's own success also shrinks the backlog, so it reopened the window every third interval,
   and in virtual time the backlog grew from 18,000 to 72,000 in 45 s. Overload adds at most a second of lag a second, so a lag that appears at its full size is now taken for an outage's, and twice its backlog is tolerated.

With that fan-out the window still oscillates, with a period of 5 to 6 s. The p99 of 6.9 s is the overshoot of the first seconds.

## Retry-After
Each refusal extends a horizon by half the time that the append would take, and gets that horizon as its delay, between 1 and 5 s. Few refusals leave it at 1 s. Its gain was not measured by itself.

## Forwarding
A node had two messages in flight for each partition, and each is answered with its last append. With a queue at the leader, that would hide a second, unbounded wait at the forwarder.
A message now leaves the window after 20 ms. Busy streams share none with quiet ones. A reply for each append would be exact, but needs a new message between nodes.

## The command queue
Deficit round robin over all commands would cost a heap operation for each, and reorder commands around changes of configuration. Instead each stream has a window of 256 commands in the one FIFO queue.
A command without a stream first admits every stream's excess, so it stays a barrier.

## HTTP
Stream prefixes had shares, but most deployments use one token. A share by stream alone leaves a ninth, then a ninth of that, and so on, to each later stream. Stalled transfers can be ended, so the client that holds the most is evicted instead.
Pages can be evicted only after 1 s, or readers of large pages would end each other's healthy transfers.

| `noisy-neighbor`, the quiet streams' p99 in ms | Without the neighbor | With it |
|---|---|---|
| Large events | 23 | 86 |
| Stalled connections | 14 | 51 |
| Emit loop | 37 | 27 |
| Two events a second with 9,000 obligations each, before the [index of lane heads](lane-index.md) | 18 | 701 |

In the last row appends had a p99 of 227 ms. One commit is atomic, so its partition's event loop does nothing else while it is applied. Connections are not shared by stream: a client with thousands of stalled requests delays new connections for up to 15 s.

## Result
One run of `bench overload --seconds 45`, with a load average of 100 and zero violations. The search found 32,780 events/s. It resolves a rate to 10% and met the same noise, so a ratio can exceed 1.

| Producers | Outcomes a second | `goodput_ratio` | Effect p99, ms | 429s | Timeouts, moved leaders |
|---|---|---|---|---|---|
| Single appends | 35,977 | 1.098 | 1,804 | 191 | 0, 0 |
| `/v1/appends` | 33,263 | 1.015 | 2,248 | 1,424,010 | 0, 0 |

Five times the rate is the producers' schedule, and not what arrives. The single producers each wait for their answer, so they were slowed and hardly refused. The batched ones obey `Retry-After`, and sent about twice the rate.

## Deploys
Without priority on the busy machine, one `deploy-storm` resumed in 4.5 s and one `deploy-production` in 9.5 s, with no refused append. Another `deploy-production` was starved, resumed in 26 s, and counted 3,439 refusals.
Its report did not give their causes. `deploy-production --streams 20000 --cluster-cores 28-29 --load-cores 30-31` reproduces it on the busy machine, with the replies' texts counted:

| Build | Streams | Resume p99, s | 429: the log's queue was 2 s old | 429: a full queue, or a wait of 5 s | 503 and timeouts |
|---|---|---|---|---|---|
| Before | 20,000 | 57.6 | 397 | 0 | 265 |
| Appends wait for a delayed log | 20,000 | 20.4 | 0 | 0 | 0 |
| The same | 40,000 | 43.0 | 0 | 1,958 | 1,376 |

These are single runs, and the second had more CPU time than the first, so it does not show the gain. `OverloadTest` does, in virtual time.
The first cause was a defect: the rule of 0.3.0 refused at once when a command had waited 2 s, although the admission queue lets an append wait for 5 s. Appends now wait there, and are refused at once only from 5 s.
**The cost:** a log that stalls for good gives its first 429 3 s later. The other causes remain. With five JVMs on two cores, leaders change, and an append of the last run took 35 s, which no bounded queue can hide.

### A deploy lasts until its backlog has drained
With 40,000 streams on the two cores, 1,416 of a run's 1,444 429s came while the log's queue was under 2 s old. The catch-up took 43 s, but the longer wait ended 10 s after the last worker connected,
and a new leader knew of no deploy. Now every replica records when a worker connected or left, and the deploy lasts while a quarter of the outcomes are for its events, and 5 s more.

Old and new ran alternately after the first row, with a load average of 40 to 120 from other work on all cores:

| Build | Resume p99, s | 429: its share | 429: the log's delay | 503 and timeouts |
|---|---|---|---|---|
| Before | 75.2 | 425 of either kind | | 8,400 |
| Before | 42.6 | 1,416 | 28 | 873 |
| After | 33.0 | 0 | 14 | 161 |
| Before | 43.3 | 0 | 0 | 50 |
| After | 66.3 | 170 | 81 | 5,949 |

The noise exceeds the difference, so only `OverloadTest.refusesNoAppendOfABurstLateInASlowDeploy` shows the gain. The nodes' logs of the second run show the 503s' cause: leaders changed throughout.
**The cost:** an overload that begins in a deploy has the 5 s queue until the deploy's events have their outcomes.

What remains is a [known issue](../README.md#known-issues): an append that waits 5 s is refused. Three remedies were considered, and none was built.

| Option | Against |
|---|---|
| Wait longer | Clients time out at 10 s, and then do not know whether the event is stored |
| Appends pass the queued commits | They cannot pass a command without a stream, and an archive or a retention rule keeps submitting those |
| Deliver nothing while the log's queue is long | Three entries of 2,048 commands are already in flight, which is most of a partition's backlog in these runs. Smaller entries need another controller |
