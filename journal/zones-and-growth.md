# Zones, repair and growth

## Spread

The planner counted distinct zones. For five replicas in three zones that rates 3-1-1 as highly as 2-2-1, and the first stops with one zone. It now counts the pairs of replicas that share a zone.
For three replicas both give the same order, which matters because stored logs replay the first placement.

## Repair after the loss of a zone

With six nodes in three zones, each survivor stores half as much again. The planner only asked whether a destination's disk was full already, so a repair could fill it, and with one zone gone each full disk stops appends.
A destination now needs twice the replica's size above the limit of `disk_full`. `ZoneTest.repairFillsNoDisk` fails without that.

Repairing within the two remaining zones is a trade. The group survives one more machine, but two of its three replicas share a zone, and can commit without the third.
Without the repair, every commit is in both zones and any machine stops the group. Machines fail more often than a second zone does, so it repairs, and the status warns. A commit rule that knows zones was not built.

## Growth

Ported from the withdrawn planner:

| Change | Evidence |
|---|---|
| A surplus leader follows a shortest path to a node that lacks one | From random leaders, 4 and 12 nodes now end with exactly four each in 200 seeds. The test allowed three to five |
| A moved replica goes to the node that shares the fewest partitions with the others | None of its own |
| A slow node's leader stays if the receiver would be as busy. A penalty ends when the node's replica count changes | `SlowMachineTest` |
| A node that still replays entries gets no leader | Below |

The withdrawn planner dropped the preference for a placement's first node, because it could move partitions between event loops. That part was not ported, so the preference stays, but only once no path is left: otherwise it undoes a step.
Its rule about the receiver's load also blocked every transfer in an idle cluster, which an existing test showed. It now applies from a busy share of 10%.

`surety bench growth --seconds 10 --streams 30000`, one run on 12 shared cores:

| | Grown from three | Created on six |
|---|---|---|
| Replicas and leaders on each node | 6 and 2 | 12 and 4 |
| Events/s | 42,125 | 40,387 |
| Events for each CPU second | 3,728 | 3,481 |

The grown cluster's JVMs had run for longer, and the 12 cores limit both, so this does not show what two leader threads carry on a machine of their own.
The growth took 12.9 s at 5,000 events/s. The append p99 meanwhile was 3.8 s, against 14 ms before. Three JVMs without a class cache started on the same cores, but the cause was not profiled, and it is not fixed.

## Rebuilding a node

`surety bench node-rebuild`: three nodes with 5.8 GB each, at 5,000 events/s. One run of each, on a machine whose cores and only disk were shared with other work, at a load average of 50 to 130.

| | Before | No leader during a replay |
|---|---|---|
| Until every replica votes | 57.3 s | 58.2 s |
| Until the leaders are balanced | 63.5 s | 65.4 s |
| Append p99 before the fault | 221 ms | 16 ms |
| Append p99 during the copy | 24 ms | 633 ms |
| Append p99, and maximum, while the leaders return | 744 and 1,569 ms | 27 and 292 ms |

The guess was that the copy would be slow or starve appends. It ran at its limit of 100 MiB/s in both runs. The change does not touch the copy, so its two p99 values differ for another reason, which was not found; the shared disk is the guess.
The pause came afterwards. A follower's applied index includes the entries that it has only received, so the rebuilt node looked current and got a leader 1.5 s after it was ready. The status now has `replay_bytes`.
