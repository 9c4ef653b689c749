# The cycle of a hot lane

## Problem
Under Zipf keys, one lane has 8.6% of the load and is serial: each effect needs one commit, which holds the previous outcome and the next attempt, and then one call.
The goal of 6,000 events/s needs that cycle in 1.9 ms. The result of 2,980 events/s meant 3.9 ms, although a whole event took only 3.2 ms at light load, with two commits.

Timers in the code, at 5,000 events/s on a busy host:

| Part | Under load, ms | With only that lane left, ms |
|---|---|---|
| From the reply until the next attempt is applied | 5.1 to 5.4 | 1.7 |
| The call | 0.8 to 0.9 | 0.5 |
| One `fdatasync` | 0.55 | 0.56 |

Without `fdatasync`, which is wrong on purpose, the first row was still 1.8 ms. A partition under load has one entry in flight. It proposes the next one as the call starts,
so the reply always arrives just too late for it, and the lane waits for nearly two commits.

## Method
Consecutive runs could not rank the options, because the host's steal time varied from 6 to 87 s for each run. So [one build](experiments/throughput/batch-policies.patch) switches all nodes to the next
policy every 250 ms, by the wall clock, and keeps a histogram for each policy. Every policy then sees the same host.

## Options

| Policy | Rule |
|---|---|
| Previous | Up to 3 entries in flight while they average at most 2 commands, otherwise 1 |
| Expedite | A lane's next attempt may be proposed beside an entry in flight, while entries average at most 64 commands |
| Hold | After a call starts on a lane with a backlog, propose nothing until its reply, for at most 1.5 ms |
| Pace | A partition proposes other commands at most every 3 ms, with a burst of 10 |
| Lazy | Evidence alone waits up to 3 ms for another command |

Medians in ms. The rows without "Previous" lack its rule for light load. The run at 6,500 events/s includes the end of its warm-up burst.

| Policy | Cycle at 4,500 events/s | At 6,000 | At 6,500 | An append's commit at 6,000 | Entries for each event at 6,000 | An append's p99 at 417 |
|---|---|---|---|---|---|---|
| Previous | no backlog | 4.64 | 4.53 | 3.18 | 0.88 | 1.9 |
| Always 1 in flight | 3.14 | | | | | 2.1 |
| **Previous and expedite** | 2.13 | 2.99 | 3.12 | 3.10 | 0.98 | 2.0 |
| Expedite | 2.24 | 2.88 | 3.16 | 2.99 | 0.97 | 2.3 |
| Hold | 2.47 | 2.72 | 2.62 | 3.14 | 0.85 | 2.7 |
| Hold and expedite | | 2.72 | 2.61 | 3.40 | 0.78 | |
| Expedite and pace | 1.66 | 2.63 | 2.47 | 3.39 | 0.75 | 2.5 |
| Hold and pace | 1.56 | 2.21 | 2.36 | 3.36 | 0.67 | 3.2 |
| Expedite and lazy | 2.35 | | | | | 2.3 |
| Hold and lazy | 3.05 | | | | | 2.3 |

At 4,500 events/s the lane had a backlog only part of the time, and a cycle was sampled only then. That column overstates the gain of pacing, which the other two runs were made to check.

## Choice
Expedite, added to the previous rule. It shortens the cycle by a third for 11% more entries, and delays no command. The product also requires a second obligation behind the next one,
so that uniform traffic rarely triggers it.

- Holding gains another 9 to 16%, but only if the provider answers within about a commit. With a provider that takes 50 ms, each hold would only delay the partition.
- Pacing gains 10 to 20%, but by calculation limits one sequential client to 333 commits a second on any disk.
- Committing the next attempt while the previous call is in flight would overlap the two parts, and so save only the call: 0.4 to 0.9 ms here. It would change the effect protocol, whose exploration
  assumes one open attempt for each lane. Not built.

What is left is one commit: by reading the code, about 1.5 `fdatasync` times on a log that is always busy, and seven hand-offs between threads. Three nodes share one disk here.

## Result
`bench throughput --keys zipf` at `a866b69` gave 3,632, 4,250 and 2,705 events/s, with 312 to 549 s of steal time and other benchmarks on the same disk. The last ran beside the loading of 50M events.
The earlier median of 2,980 is from another sitting, so only the interleaved runs above show the change's own gain.

## Priority for a lagging lane
The floor became 1.4 times 0.3.0. [The withdrawn work](withdrawn-features.md) had found that the cycle is long because other partitions' small entries keep the log busy.
So while a lane lags and its last 16 cycles were dominated by their commits, its entries carry its lag, and every leader on its replicas' nodes spaces other entries by a tenth of that, up to 20 ms.

| Step | Method | 0.3.0 | New |
|---|---|---|---|
| Spacing, and [fewer wake-ups](wake-ups.md) | Two clusters side by side on one disk, offered 7,000 events/s. The rate at which the hottest lane would keep up, derived from its backlog | 4,800 | 5,450 |
| The same, up to 8 ms instead of 20 | Offered 10,000 events/s | | 5,500 with either |
| The lane's outcome and next attempt get an entry of their own | `throughput --keys zipf --seconds 25`, alone on the machine | 6,630 | 8,527 |

One run each, and the methods differ, so the last step's own gain is only the difference between the ratios 1.14 and 1.29. **The floor is missed.** At those rates the cluster used 6.1 cores against 9.0.

Spacing alone gained far less than the withdrawn work had measured. Each expedited entry still took every queued command of its partition, so that partition was never spaced.
What is left, by calculation: the partition's other commands hold its loop for a fifth of the time, and a cycle has two hand-offs to the peer thread that a socket for any thread would save.
