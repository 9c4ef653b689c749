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

Each node reports its own rise, so all controllers agree, also one that has just started.

## A starved node
[An earlier attempt](cluster-control.md#real-processes) counted the wall time of preempted tasks, and accused healthy nodes. The run queue's times differ in two ways: they include the wait before a task, and they are compared with the other nodes' as a ratio to the work done.
