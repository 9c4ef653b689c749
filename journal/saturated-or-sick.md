# Saturated or sick

## Problem
A sick node loses all its leaders. That helps only if the fault is the node's own, and if the others can carry the leaders. In [`zone-loss`](zone-loss.md#attempts), saturated nodes were found sick, and their leaders saturated the next node.
Two earlier attempts had changed the time after which a call is overdue, and neither was kept.

## Facts instead of timeouts

| Question | Recorded fact | Rejected |
|---|---|---|
| Has the provider not answered, or has the node not looked? | Each event loop runs a timer that it has scheduled itself, which follows a poll of its sockets. The time since the oldest such poll does not count for a call's age | A mark on each call, which costs work for every effect. The time of an outstanding probe, which is zero just after a pause of the whole process |
| Did a call fail for lack of a connection? | A permit starts only on an open connection. A started call that wrote nothing is removed from the evidence | A field of the evidence, which would be stored in the log |
| Is the node starved or saturated? | The CPU time of each process, and its cores. A node is saturated if it gets half of the others' CPU time, and all work would need over half of their cores | The idle time of the machine. Nodes that share their cores would then never find a stall |

A saturated node's waits for a core do not count, up to 1 s. Its disk and its network still do. [The penalty](leader-balance.md) relieves it by one leader at a time.

The limit is calculated from one run of `zone-loss` on separate machines. A node's process used about 3.9 of 8 cores as one of four survivors, so three would need 65% before their workers and the kernel. Five of six nodes would need 42%.
It was 60% at first, from an older profile, which left little margin.

## A bad link

| Signal | Verdict |
|---|---|
| A lower limit for the response time | Not built. It is the second longest of five samples, which load raises too |
| TCP's count of retransmissions | Not built. A proxy between the nodes hides it, and the test machine's kernel has no `netem` to test it with |
| A probe on the connection for entries | Not built. A snapshot raises it on healthy nodes |
| Slow commits on a long link | Kept for a node that starts on a bad link. Alone it flaps, because a node without leaders commits nothing |
| **The rise of the shortest of five round trips** | Load adds little to it, it lasts without leaders, and a node that was always distant has none |

Each node reports its own rise, so all controllers agree, also one that has just started. A rise that lasts without packet loss [becomes the baseline](bugs/longer-route-keeps-a-node-sick.md).

## A starved node
[An earlier attempt](cluster-control.md#real-processes) counted the wall time of preempted tasks, and accused healthy nodes. The run queue's times differ in two ways: they include the wait before a task, and they are compared with the other nodes' as a ratio to the work done.

## Results
`gray-failure` with faults of 10 s (12 s in the first cell), one run each, and no violation. Each cell has the slowest effect in ms, with the fault on the metadata leader and then on another node.
The first two columns are from a 32-vCPU Intel machine whose other cores were busy, and the last from a 32-vCPU AMD EPYC machine beside another cluster.

| Fault | Before (`4039806d`) | After | After, on the other machine |
|---|---|---|---|
| `cpu_starvation` | 5,731, 2,918 | 3,020, 1,191 | 3,401, 1,400 |
| `lossy_link` | 1,594, 6,781. No node was found sick | 2,483, 1,459 | 3,079, 1,475 |
| `provider_refusal` | | | 4,095, 2,288 |
| `provider_timeout` | | | 3,210, 2,220 |

A starved node was found after about 1.8 s instead of 5.5, and a lossy one after about 3 s. **The goal of 1,000 ms is missed:** each rule waits for a second or more of evidence, so that one burst moves no leader.
A fault of the metadata leader takes 1 to 2 s more in every row. Presumably that is [the permit issuer's failover](issuer-failover.md), which was not traced. It may also be why the lossy metadata leader took longer after the change than before.

The harness models the lossy link in its proxies, because the machine's kernel has no `netem`. The model has no congestion window. [An earlier model](experiments/lossy-link) made every loss cost a retransmission timeout, which the old rule found.
On six separate machines under `zone-loss`, real loss of 5% with 50 ms was found in 2.5 s, and no saturated node was accused. The run before the change had two such accusations.

`overload --rate 22000 --seconds 25` moved no leader, at 55,000 outcomes a second. `node-kill` took 316 ms. Six cases of `noisy-neighbor --seconds 10` found no node sick, and the rest were not run.

## After a zone falls silent
In one run on separate machines, the probed streams resumed with a median of 1.0 s and a p99 of 8.7 to 8.9 s. The same probes take 3.0 s in a deploy, on six nodes instead of four.

| Step | Time | Source |
|---|---|---|
| The election | 1.0 s | The nodes' logs |
| The generator learns the new leaders. It polls a node of the lost zone within 1.1 s, and then waits for its timeout of 2 s | Until 2.1 to 3.1 s | Its source. The appends of the first second took 3.0 to 4.2 s |
| Each new leader compares its log with the archive, and makes no call until then | About 40 consecutive requests of 50 ms, most for whole objects | Counted from the source. The store served about 57 more reads for each change of leader |
| Three transfers even out the leaders, and each repeats that comparison | From 2.3, 3.5 and 4.3 s | The nodes' logs |
| The backlog drains | The rest | Not measured by itself |

The guess was a timeout of 10 s, since three results were near that. None is on this path: a silent worker loses its deliveries after 0.8 s.
The comparison now takes about 11 consecutive requests, however long the run is. In `node-kill --archive --streams 10000`, `resume_p99_ms` fell from **1,909 to 920** (one run each, on the Intel machine). Its own gain in `zone-loss` was not measured.
The generator's timeout stays, because it is part of the scenario. The Java client notices a silent node in half a second.

## What remains
- A node whose host withholds half of its CPU time alternates between sick and healthy, because it has few symptoms without leaders. A silence of over a second also resets its score. The doubling wait and [the penalty](bugs/slow-node-keeps-its-last-leader.md) bound the cost.
  In `HealthTrackerTest.nodeThatStaysStarvedByItsHostRarelyGetsLeadersBack`, which is expected to fail and has no penalty, the node may take leaders 41 times in an hour. A limit above 80 s for the wait was not tried, since a repaired node would wait as long. The missing fact is the steal time of a node without leaders.
