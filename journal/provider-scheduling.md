# Provider scheduling

## The problem

One budget per provider for the whole cluster, used to 98% under backlog, with no burst above it; a permit on hand when the provider is under its
limit; and new work served quickly beside 50,000 waiting streams. One fact makes it harder than an ordinary distributed rate limiter: a log commit
lies between the grant and the call. It takes 1 to 50 ms, sometimes seconds, and the scheduler cannot delay the call after it.

## Method

The test bed is the one that the unit tests use (`SimulatedCluster`, `SimulatedLanes`): production code in virtual time, messages of 0.1 to 0.5 ms,
commits of 1 to 5 ms unless stated, 200/s. Each figure is one deterministic run (seed 1). To repeat one, after `mvn -pl core -am test-compile`:

```sh
E=journal/experiments/provider-scheduling
CP=core/target/classes:core/target/test-classes:protocol/target/classes:$PROTOBUF_JAR:$JSPECIFY_JAR
git apply $E/round-robin.patch      # a variant, if any
javac -cp $CP -d out core/src/main/java/dev/surety/core/schedule/*.java $E/*.java
java -cp out:$CP dev.surety.core.schedule.Comparison fairness    # or: reactions, budget [tokens|leases|static]
```

## The cluster-wide budget

1. **Static split**: each node paces itself at the rate over the node count.
2. **Rate leases**: every 100 ms the shares are recomputed from demand. Modelled with no message delay and no failure, which flatters it.
3. **Tokens, paced**: the issuer hands out single tokens with due times (`pacing-only.patch`).
4. **Tokens, paced, with a sliding window** over reported start times plus every token that can still start. Chosen.

Each cell is the share of the limit used / the most calls in any second. The limit is 200.

| Case | Static | Leases | Paced tokens | Tokens and window |
|---|---|---|---|---|
| 3 busy nodes | 1.001 / 207 | 1.001 / 207 | 1.002 / 228 | 0.997 / 200 |
| 1 busy node of 3 | 0.367 / 86 | 0.993 / 203 | 1.002 / 222 | 0.997 / 200 |
| 50 busy nodes | 1.000 / 217 | 1.000 / 217 | 1.005 / 260 | 0.997 / 200 |
| 1 busy node of 50 | 0.069 / 27 | 0.998 / 206 | 1.005 / 221 | 0.997 / 200 |
| Commits of 1 to 50 ms | 1.000 / 207 | 1.000 / 207 | 1.002 / 224 | 0.975 / 200 |
| All commits stall for 2 s in every 20 | 1.001 / 600 | 1.001 / 600 | 0.929 / 309 | 0.900 / 200 |
| 1/s on 12 nodes: most calls in a second | 12 | 12 | 2 | 1 |
| Half load: permit on hand, 3 / 12 / 50 nodes | 0.96 / 0.50 / 0.50 | 0.92 / 0.55 / 0.78 | 1.00 / 0.97 / 1.00 | 1.00 / 0.97 / 1.00 |
| Half load: p99 wait in ms, 3 / 12 / 50 nodes | 18 / 238 / 1,230 | 35 / 126 / 119 | 5 / 5 / 5 | 5 / 5 / 5 |
| Requests per second at the issuer, 3 / 50 busy nodes | 0 | 30 / 500 by design | 194 / 3,243 | 194 / 3,242 |

Leases are cheaper and would do for high rates. They fail at low ones, where fractional shares fill up in step, and a per-target limit of 1/s is the
common case. Their stall row could be repaired with a cap on unstarted permits, but that is what the third column has, and it still reaches 309.
Tokens also treat concurrency, probes and rates alike: a probe is a token with a concurrency of 1.

The window costs the mean commit time once per second: 0.3% normally, and 2.5% with commits of 1 to 50 ms, which misses the 98% target in that case.
We kept the strict bound, because one 429 with `Retry-After: 1` costs more than that. Having both needs a permit that can delay the call after the
commit, at the price of more attempts in doubt at a crash. Not built.

Designs rejected on paper:
- *Pushing tokens to nodes.* It needs cumulative counters per scope and node that survive loss and garbage collection on both sides. With one request
  outstanding and absolute counts in each report, the whole recovery protocol is "drop your tokens and report again".
- *Handing out tokens only when they are due.* A token would wait half a poll interval while it counts against the window: 0.75% of the quota. Tokens
  are assigned 30 ms ahead instead.
- *Taking the target's token first.* A lane would hold a channel's only token for the 250 s that it then waits for the provider. Lanes wait at the
  provider first and move inwards only at their turn.
- *Writing the budget to the log.* A new issuer assumes that every scope has just been used. That costs one window, capped at a minute so that a
  fresh cluster does not wait 2.4 hours for the first call of a 10/day limit.

## Fairness

10 events/s go to quiet streams for 60 s, on 3 nodes. Each cell is p50 / p99 of their wait.

| Design | 50,000 old streams after a restart | 50,000 streams that are just as new | One stream with 100,000 lanes |
|---|---|---|---|
| Round robin over streams (`round-robin.patch`) | 223 s / 251 s | 223 s / 251 s | 28 / 66 ms |
| A FIFO of new streams, as in FQ-CoDel (`new-flows-fifo.patch`) | 223 s / 251 s | 223 s / 251 s | 28 / 66 ms |
| That FIFO, only for work recorded in the last 2 s (`young-flows-fifo.patch`) | 11 / 48 ms | 223 s / 251 s | 28 / 66 ms |
| Newest first, with every stream in the round robin as well. Chosen | 12 / 58 ms | 13 / 70 ms | 28 / 68 ms |

FQ-CoDel's list gains nothing here, because a stream with one obligation is always new. An age limit repairs the restart but not a mass event, which
fills the list for minutes. Newest first needs no demotion: what it passes over is served by the round robin, which keeps half of the sends.

The first version had one such class with no age limit. With 50 busy nodes the quiet p99 was 1,456 ms: old single obligations used up the class's
quantum, and a node gets only 4 tokens a second. A class of its own for recent work brought that to 454 ms (and 107 to 59 ms on 3 nodes).

## Reactions

| Configured / real limit, `Retry-After` | First 30 s: used, throttled | Next 240 s: used, throttled |
|---|---|---|
| 200 / 100, 1 s | 1.000, 0.27% | 0.999, 0.08% |
| 200 / 100, none | 1.030, 0.23% | 1.000, 0.09% |
| 200 / 180, 1 s | 0.985, 0.04% | 0.983, 0.03% |
| 1,000 / 20, 1 s | 0.987, 25% | 0.994, 0.42% |
| none / 100, 1 s | 1.003, 50% | 1.000, 0.08% |

The provider here is a bucket that holds one second, so it refills during the pause. A provider with fixed windows would give less.
The last row's 50% is the first 3,072 calls, which start before any reply. Configure a limit.

The breaker counts a failure only if no call that started later has succeeded. Timeouts end last, so after a burst the 1% of ambiguous calls arrive in
a row, and a plain count of consecutive failures would open the breaker on a healthy provider.

A 30 s outage with quick errors put 54 obligations in doubt, most of them probes. One in which calls hang put **425** in doubt, since the breaker hears
nothing for a whole `call_timeout`; with a timeout of 30 s it would be 3,072. `StallDetector` stops at a silence longer than TCP's retransmission
timeout would be, and brought it to **66**.

## Slow networks

The audit found that calls to limited providers slowed above a round trip (R) of 100 ms and stopped at 400 ms. There were four causes, not the one that it named:

1. The lease of 400 ms has to span 4 R: the issuer's newest confirmation is up to 2 R old, and a node's next reply arrives 2 R after its previous request.
2. An issuer restarted itself after 500 ms between confirmations, so above R = 250 ms it never left its initial wait. It now restarts when its term changes.
3. Requests and sessions timed out after 500 ms. A request's timeout is now 3 s, and a session lasts as long as its lease.
   An adaptive timeout of 3 R was built and removed: a request is lost only with its connection, which fails it at once, and a change of leader ends the session anyway.
4. A token stays reserved for about 3.5 R, but a node could hold a sixth of a window. The caps now grow by 4 R of tokens, and the lookahead by R.

An attempt's send lease is 5 s for ordinary contracts, and was no cause. The difficulty is that a successor has to know how long the lease was.

| Option | Result |
|---|---|
| A fixed lease of several seconds | Every start and failover waits that long, and a successor on release 0.1.0 waits only 500 ms. Not built |
| Pipelined confirmations and requests | Still needs 2 R within 400 ms. Not built |
| A successor's wait from its own round trip | Unsafe when the network recovers. With a wait of 500 ms, all 5 failover cases of `SlowNetworkTest` exceed the limit |
| Each node promises the wait in memory | A restart forgets the promise, and a node that is down cannot give it. Not built |
| A new metadata command | Release 0.1.0 refuses it, so replicas diverge after a rollback. Not built |
| A field of the issuer's own member record | Release 0.1.0 stores it without knowing it, and its absence identifies that release. Built first, and [unsafe](#failovers-that-exceeded-the-limit) |
| That field in every member's record, written by the leader. Chosen | As compatible, at one log entry per member for each change |

`RoundTrips.java` prints this table, with commits of R plus 1 to 5 ms. Each cell is the share of 200/s before / after. No second had more than 200 calls.

| Case | 1 ms | 50 ms | 100 ms | 150 ms | 200 ms | 400 ms | 1,000 ms |
|---|---|---|---|---|---|---|---|
| 3 busy nodes | 0.99 / 0.99 | 0.92 / 0.92 | 0.84 / 0.85 | 0.66 / 0.80 | 0.38 / 0.75 | 0 / 0.60 | 0 / 0.33 |
| 1 busy node | 0.99 / 0.99 | 0.90 / 0.90 | 0.50 / 0.83 | 0.15 / 0.77 | 0 / 0.71 | 0 / 0.56 | 0 / 0.33 |
| 3 busy nodes, and 1/s for each target | 0.99 / 0.99 | 0.88 / 0.88 | 0.78 / 0.79 | 0.59 / 0.71 | 0.38 / 0.65 | 0 / 0.48 | 0 / 0.25 |
| Only the busy node is distant | 0.99 / 0.99 | 0.90 / 0.90 | 0.55 / 0.55 | 0.36 / 0.77 | 0.27 / 0.71 | 0 / 0.55 | 0 / 0.33 |
| Ceiling of a strict window, 1 s / (1 s + R) | 1.00 | 0.95 | 0.91 | 0.87 | 0.83 | 0.71 | 0.50 |

Up to 400 ms, the gap to the ceiling is about one more R: without a shared clock, a token's due time and a call's start time are each taken as half a round trip late.
One distant node at 100 ms is just below the threshold for a longer lease, so it keeps the smaller cap.

Rate and concurrency held in 3,000 seeds with changing round trips, loss, isolation and elections (`-DslowNetwork.seedCount=3000`). Removing the successor's
longer wait, its extra window of 1 s, the longer session or the check of the members' releases each fails a test.

On real processes, `link-delay.patch` delays the links of `surety chaos --rate 300 --faults kill_worker`. Everything shared 3 cores, and the demand was below the limits.
Each figure is the calls per second of all providers, as the mean of the last three samples of one run.

| Round trip | Before | After |
|---|---|---|
| 200 ms | 71 | 230 |
| 300 ms, from the start | not run | 216 |
| 400 ms | 0 | 197 |

A run at 200 ms with `kill_node` and `isolate_node` had no violation either. Two things went wrong:
- With 400 ms from the start, the cluster was not ready after 2 minutes: each new Raft leader stepped down 2.2 s after its election. Leaders that were elected
  before the delay began kept committing here, but in the audit, under Balsa's load, they were lost after 6 s. The [cause](leader-stability.md) is JRaft's check of its
  quorum: a leader needs replies to requests that it sent in the last 900 ms, and the newest can be 2 R plus a heartbeat interval of 200 ms old. So Raft, and no longer the scheduler, limits the round trip.
- The first proxy could reorder bytes when its delay fell. In one run of the earlier build a node then exited on an unparsable change set, and was not ready
  2 minutes later. The logs were not kept. With an ordered proxy the same run passed.

`surety bench backlog` on 3 cores, one run each, before / after: `first_request_ms` 4,963 / 4,738, `quota_utilization` 0.952 / 0.948, and `quiet_stream_p99_ms`
1,473 / **2,524**. A run of the new code on 12 cores then had 0.936 and 2,326 ms, which looked like a regression. It was not one: in two pairs that ran
at the same time on one disk, before / after, the figures were 0.947 / 0.952 with 1,388 / 1,269 ms, and 0.975 / 0.976 with 240 / 186 ms. Fault tests shared that disk.

## Failovers that exceeded the limit

`failover-excess.patch` reproduces these cases on commit a7b3bb7, in which each node wrote its own record. The limit is 200/s and the lease 4 s.

| Case | Result | Now |
|---|---|---|
| A reduction times out, and commits after a later increase | 324 calls in a second | The issuer proposes to its own replica, in its term, with no retry. Log order is then write order |
| A restarted issuer announces a stale lease with its addresses | 324 | The leader raises an announcement's lease to the recorded one |
| The record disappears with its node's rollback or removal | 324 | Every member has a copy |
| Nobody clears the record of a lost issuer | The second failover also stalls for 5.1 s | The successor overwrites every copy after its wait |
| The successor runs release 0.1.0, modelled as a node that ignores the record | 324 | Open |

We had assumed that a fix needs a conditional command, which release 0.1.0 cannot apply. It does not: the leader orders all proposals, so it knows the state
that they lead to, and builds plain announcements from that state. The rule that kept a record for 10 s after a restart became unnecessary.

The last case is out of this release's control. A 0.1.0 issuer grants itself tokens 500 ms after its election, and a node that is cut off cannot be told to drop its own.
Leases return to 400 ms once the rolled-back node has announced itself, so the exposure ends at most 9.1 s after that. Only never extending a lease would prevent it.

One more case needs no slow network, and release 0.1.0 has it too. A node that is cut off starts its stalled permits at the end of its lease, and they share a window with the
successor's calls: 218 in a second. Our first reproduction, with the burst just before the election, stayed within the limit. Now every scope with a rate limit waits one window
after the lease, which also replaces the extra second that only longer leases had. Asking the nodes for their recent calls would not do, because the lost node cannot answer.

That adds 1 s to each failover of the issuer and to each start of the cluster, for those scopes only. Three tests changed by exactly that second: the longest gap in
`RateLimitTest` and `SlowNetworkTest` from 0.7 to 1.7 s, and the start of `FairnessTest`'s measurement after a restart from 0.6 to 1.6 s. All three assert the limit for every window.
The extra second also hid a too short wait from the tests of longer leases, as a mutation showed, so their stalled calls now start one second later.


`cost/ServiceCost.java`, on 3 cores of a shared machine: acquire, start and complete take 0.5 us together on one thread and 1.0 us on three, so one lock
is enough for 40,000 a second (4% of its time). A ticket takes 188 bytes with its request, or 342 if it is its stream's only one. A cancel takes
0.9 us among a million.

## On real processes

`surety bench backlog`, twice. Three nodes, two workers, the mocks and the load all shared **3 cores** of a machine with a load average of 70 to 100,
where the benchmark specifies 12 cores for the cluster alone. So the times say little, and nothing was tuned on them. The naive recovery
(`naive-recovery.patch`: no budget, no breaker, no `Retry-After`, a resend after every unknown result) ran once, between the two.

| Figure | Run 1 | Run 2 | Naive | Floor |
|---|---|---|---|---|
| Violations | 0 | 0 | 1,180,388 `RATE_LIMIT`; exit status 1 | 0 |
| `throttled_share` | 0 | 0 | 0.965 | 0.02 |
| Most requests in a second at the provider, while watching | 207 | 211 | 10,333 | |
| Requests during the 30 s outage | 119 | 105 | 193,047 | |
| `quota_utilization` | 0.936 | **0.887** | 0.876 | 0.90 |
| Requests per second in the last 30 s | 199 | 199 | about 7,400 | |
| `quiet_stream_p99_ms` (p50) | 4,138 (81) | **6,021** (92) | never, for 37 of 600 (1,687) | 5,000 |
| `first_request_ms` | **15,955** | 9,757 | 14,939 | 10,000 |

Nearly all of the lost quota is in the first 8 s, while five JVMs start and the partitions recover. In run 2, node-1 was still winning elections 7 s after its first, and
then transferred four leaderships for balance, each of which drops that partition's queue and scans it again elsewhere. Another likely cause, not measured, is slow commits: a node
may hold only a sixth of a window in unstarted permits, so it cannot use its share once a commit takes half a second. The goal of 0.98 leaves almost no
room for that, because 1% ambiguous and 0.5% declined calls put the ceiling at 0.985 x 0.997 = 0.982.

The provider saw more than 200 in a second (247 and 275 at most, over the whole runs), though never enough to empty its bucket. The window bounds the
times at which calls start; connecting and waiting for a core add jitter after that.

The naive recovery duplicates nothing in `backlog`, because that provider deduplicates keys. In `deploy-quiet --streams 2000`, which also uses a provider
without keys, the checker reported 12 `DUPLICATE_EFFECT` violations among 5,936 obligations.
