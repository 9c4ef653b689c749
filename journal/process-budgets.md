# Budgets of the process, and counted work

**Problem.** Several bounds held for one processor, partition or group, and then multiplied. Memory was counted as serialized bytes. Loops without a bound ran on the thread that sends heartbeats, so a slow task became a lost worker or an election, which repeated the task.

**Rule.** A budget belongs to the process and is checked for each item. A loop on a partition's thread yields after a counted amount of work. Time is never the measure, so the simulation stays deterministic and tests can count.

## Counting work

`WorkBudget` has the unit of one small record. Any step can load a stream's head, whose cost grows with the processors. So `HeadCache` counts what it parses, encodes and hands out, and every budget includes that count. No caller has to know that it has loaded a head.

The first version charged each due action as a record. A burst of 5,000 lanes of one stream then delayed another stream's lane by several tasks, which `BacklogTest` showed. Most actions only mark a lane, so they now have a limit of their own, 16 times as high.

## Inline state

| Option | Why not |
|---|---|
| Only bound the tasks | It ends the livelock, but each step still parses the entries of every processor |
| `repeated bytes` in place of `repeated StateEntry` | The stored form stays, but a head still has two objects for each entry |
| A parser that keeps the field's bytes | Heads are also parsed by scans and in responses, so there would be two forms in memory and no rule that says which |
| Move inline state out of the head | One more read for each delivery, which is what inline state saves |
| **One `bytes` field above 8 entries** | A new rule. Only this option was built |

A step still copies the bytes of all checkpoints, so its cost grows with the processors, as it does when each has one large value.

## Cost

One leader in `PartitionFixture` appended, delivered and committed 58,000 events on 2,000 streams, each of which changed one key. The figures are microseconds of CPU time for each event, as the best of seven rounds, in three alternating runs on a busy machine.

| Inline keys | Before | After |
|---|---|---|
| 2 | 6.56, 5.96, 6.39 | 6.32, 6.53, 6.49 |
| 30 | 12.99, 13.07, 13.14 | 14.32, 14.18, 14.70 |

A small state costs the same, within the noise. One processor with 30 keys costs 10% more, because its entries are parsed for the delivery and again for the commit. Throughput on a cluster was not measured.

## Recovery from 0.4.0

Each of the three scripts was also run on 0.4.0 up to its trigger and for 12 to 40 s beyond. The nodes were then killed and started with this build. The deploy resumed in 13 s, no node exited, and the erasure left an outage of 3 s, which includes the restart.

## Tests that depended on a seed

These changes shift the simulation's schedules. One of `ErasureSimulationTest`'s 40 seeds had reached a repeated erasure, so it now continues with further seeds until it has every case. Of 160 seeds, three reached that case before and two afterwards, with no violation. The two seeds that detected the mutant `EVICT_BEFORE_THE_LAST_CALL` still run, but `LaneEvictionTest` now detects it. A test with four accounts in a full cache did not detect it.

## What remains

- A configuration with very many changed accounts is applied by one entry in each partition.
- The hosts that a lost worker had are collected in one task. That reads nothing, and the bound on unanswered deliveries limits it.
