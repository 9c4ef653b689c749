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

## What remains

- A configuration with very many changed accounts is applied by one entry in each partition.
- The hosts that a lost worker had are collected in one task. That reads nothing, and the bound on unanswered deliveries limits it.
