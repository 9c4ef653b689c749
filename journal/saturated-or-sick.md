# Saturated or sick

## Problem
A sick node loses all its leaders. That helps only if the fault is the node's own, and if the others can carry the leaders. In [`zone-loss`](zone-loss.md#attempts), saturated nodes were found sick, and their leaders saturated the next node.
Two earlier attempts had changed the time after which a call is overdue, and neither was kept.

## Facts instead of timeouts

| Question | Recorded fact | Rejected |
|---|---|---|
| Has the provider not answered, or has the node not looked? | Each event loop runs a timer that it has scheduled itself, which follows a poll of its sockets. The time since the oldest such poll does not count for a call's age | A mark on each call, which costs work for every effect. The time of an outstanding probe, which is zero just after a pause of the whole process |
| Did a call fail for lack of a connection? | A permit starts only on an open connection. A started call that wrote nothing is removed from the evidence | A field of the evidence, which would be stored in the log |
| Is the node starved or saturated? | The CPU time of each process, and its cores. A node is saturated if it gets half of the others' CPU time, and all work would need over 60% of their cores | The idle time of the machine. Nodes that share their cores would then never find a stall |

A saturated node's waits for a core do not count, up to 1 s. Its disk and its network still do. [The penalty](leader-balance.md) relieves it by one leader at a time.

The 60% is calculated, not tuned. In `zone-loss` a node's process used 4.6 of 8 cores as one of four survivors, so three would need 77% before their workers and the kernel. Five of six nodes would need 47%.
