# One controller, and sick nodes

## Problem
Four classes decided on leaders and replicas, mostly from what a node believed of itself, and none ran in a simulation. A metadata leader that was stopped for 700 ms of every 800 kept every role.
A node that could not reach a provider kept its leaders. A replacement that died before its move ended stopped every later repair.

## Decisions
The rejected designs were not built, except where a patch is named.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | Every node computes the whole plan, and takes its own actions | The metadata leader alone, which may be the sick node |
| A leader that cannot hand over | Its successor campaigns without a pre-vote, which Raft always allows | Forbidding a sick replica to campaign: a wrong verdict would cost availability |
| Round trip | The second longest of five samples | The median, which is 100 to 300 ms for that stutter, depending on the phase |
| Busy or starved | A loop's delay counts only if it had under a quarter of a core | All delay: a hot partition would empty one node after another |
| Providers | One node's failures must overlap another's successes with the same account | Any later success, which accuses the last node to see an outage end |
| Skew | Whole weights with hysteresis, so the argument that transfers end still holds | Real weights, whose noise moves leaders |
| A slower machine | [The penalty](leader-balance.md), without its rule for stalled commits | A new rule, which would have needed that measurement again |
| A blocked move | It ends with the group's real voters, and the usual repair follows | Reverting to the old placement, whose source may be dead |

## Simulation
2,000 seeds passed the liveness check, and 13 mutants are detected. Consensus is a model there. Two first expectations were wrong: when all nodes become sick together, each learns of its own fault first,
and 9 leaders move. A penalty on one of six nodes caused 9 transfers instead of 2, all in the first minute, presumably because it also undoes cycles of non-preferred leaders.

## Real processes
`gray-failure` with all processes on three cores, one run each, with zero violations. The figures check the mechanism and are no benchmark.
Each cell has the slowest effect in seconds, with the fault on the metadata leader and then on another node.

| Fault | 200 events/s, 7 s | 600 events/s, 10 s |
|---|---|---|
| Stopped 700 ms of 800 | **5.1**, 1.9 | 4.8, 2.1 |
| Starved of CPU | 0.7, 0.2 | **10.5**, 1.0 |
| Frozen | 2.7, 1.5 | |
| Sync of 200 ms | 0.1, 0.3 | |
| Killed, and restarted cold | 1.4, 0.5 | |
| Provider refuses | 2.7, 1.3 | |
| Provider hangs | 1.8, 1.4 | |

Both bold cases were the first of their run, when the cold cluster was already saturated: its median without a fault was 105 and 227 ms. Between the runs, a follower's wait before it takes over fell from 300 to 100 ms.
The guess that a stuttering issuer extends its lease to seconds was wrong: the log showed 800 ms at most.

**Starvation is detected late or not at all.** Only the bold case was found sick, after about 9 s. Presumably a probe overtakes the partition's queue, and so sees one scheduling delay.
[Counting the wall time of preempted tasks](experiments/cluster-control/task-preemption.patch) found it after about 2 s. But it also accused both other nodes, one before the fault, and gave 11.3 and 0.8 s.
The busy loops take a third of all nodes' cores in this setup, so it cannot decide between the two. That needs a run in which each node has its own cores.
