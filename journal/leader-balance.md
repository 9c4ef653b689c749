# Fewer leaders for a slow node

The penalty is now part of [the cluster controller](cluster-control.md), whose health signal replaced the rule for stalled commits.

## Problem
With equal leader counts, every node gets the same load, and [the slowest machine sets the rate](scale.md#the-slowest-machine). A [prototype](experiments/scale/leaders-by-load.patch)
moved leaders by the CPU time of the event loops. It had no tests, several nodes chose the same successor, and it replaced the balancing by count while it ran.

Everything below ran on one machine with [one-machine.sh](experiments/scale/one-machine.sh), with zero violations. **The result has not run on separate machines.**

## Which signal shows a slow node?
Six nodes with 4 cores each, saturated for 40 s, one run each ([load-signals.patch](experiments/scale/load-signals.patch)). Each cell has the slowest node, and then the others.

| The first node has | Events/s | CPU time of the loops, % of a core | Commit time, ms | Wall time of the leaders' tasks, % |
|---|---|---|---|---|
| The same as the others | 45,955 | 169; 144 to 162 | 45; 9 to 42 | 145; 107 to 140 |
| 2 cores | 22,809 | **88; 118** | 100; 3 | 128; 86 |
| No optimizing compiler | 31,445 | 178; 132 | 70; 3 | 141; 97 |

- CPU time, the prototype's signal, points the wrong way when a node gets too few cores. That node would have been given more leaders.
- Commit time finds the saturated node, but one of several equal nodes is also saturated first. Moving a leader from it would load another by 25% more.
- Wall time includes preemption, and rises in both slow cases. Against the median of the others it was up to about 1.3 times on equal nodes, and 1.45 to 1.5 on slow ones.

The margin is narrow because batches grow on the saturated node and shrink on the others. So a node has to be saturated, by commit time, and slow, by wall time, for 10 s.
Each is the median of its leaders: a hot partition would be as busy on the next node.

## How leaders move

| Design | For | Against |
|---|---|---|
| A second balancer, as in the prototype | Direct | It and the balancing by count undo each other's transfers |
| The metadata leader computes an assignment | It sees all nodes, and could break cycles of non-preferred leaders | Needs each node's capacity, which the compressed signals do not give. Not built |
| **A node gossips a penalty, which is added to its leader count** | One balancer, whose argument for termination still holds. A node that gets two leaders passes one on | One step in 10 s |

Cycles of non-preferred leaders remain. They have their own event loops, and no cost of theirs was measured.

## Its gain

| Six nodes; the first has | Hold | By count, events/s | With penalties |
|---|---|---|---|
| 2 cores instead of 4 | 40 s and 90 s | 22,809 | 34,022 |
| No optimizing compiler | 40 s and 90 s | 31,445 | 36,345 |
| 1 core instead of 2 | 120 s | 13,652, 13,028, 12,527 | 27,274, 28,166, 28,024 |

The first two rows are single runs of the penalty alone, and include the 40 s in which leaders moved. The third compares `b49eb52` with `93b9338`, which also has
[shared messages to workers](scale.md#messages-to-workers). Those two clusters ran side by side and swapped cores, and the leaders moved while the streams were created.
The slow node kept one. It gains more than the ratio of the cores, presumably because a follower's work takes most of its one core.

With 4 partitions a node, a successor gets 25% more load, and then sets the rate. More partitions would divide the load more finely and batch less. That was not tried.

## Mistakes

| Mistake | Found by | Fix |
|---|---|---|
| The first penalty was always 2, so a saturated node with five leaders fell to three | The first run | The smallest penalty that moves one leader |
| A penalty fell only if the node had room for one more leader. If no leader had moved, it never fell under load | A unit test | It also falls when the node is no longer slow |
| A node that can carry two leaders but not three moved one partition back and forth every 70 s. Each transfer restarts the 10-minute wait of a doubt, which would never end | Reading the protocol, and independently a review, whose model gave 103 transfers an hour. The third run above shows one such cycle | The wait before a decrease doubles: 11 transfers in the model's first hour, and such a doubt ends after about 26 minutes |
| A node of the previous release ignores penalties, and would return each leader once a second | The review | No penalty counts while a reachable node reports none |

Not transferring a partition with an open wait would be exact, but a slow node could then keep all its leaders. A node that restarts forgets its backoff.
The first step ignores the penalties of other nodes, so a second slow node may move its first leader 10 s late.

## A starved node
In one of an audit's six throttles, a node on a sixth of a core kept 5 leaders for 28 s without a penalty, while appends to it timed out. The guess was that a leader without a completed
commit reports a commit time of zero. [starve-node.sh](experiments/scale/starve-node.sh) confines one of three nodes to a core with busy loops. One run each, with the loads logged:

| Events/s, busy loops | Its commits, ms | What happened at `a866b69` | Append p99 at the end |
|---|---|---|---|
| 2,500, 5 | 8 to 76 | One leader moved, which was enough | 0.2 s |
| 417, 20 | 43 to 172 | Three leaders moved in 30 s | 0.2 s |
| 6,000, 12 | 146 to 2,110 | Three moved in 30 s. The last stayed, because a single leader never counts as slow | 11 s, after a peak of 28 |
| 2,500, 30 | 369 to 1,140 | It lost all leaders in elections, was given them back 5 s later, and lost them again. The first penalty came after 42 s | 10 s |

So the guess was right only indirectly: in the last row, leaders rarely lasted a whole interval, and each interval without a measurement reset the count of slow ones.
Three changes:

- Commits of 250 ms and 20 times the others' set the penalty that moves every leader. A node with half the cores, at 100 ms, stays below that.
- Such a last leader counts, but only on a node that has a penalty. Otherwise a hot partition would empty one node after another.
- An interval without commits leaves the count of slow intervals unchanged.

With the first two, the third row's p99 was 125 ms from 20 s after the throttle on. In the last row, all leaders left only after 39 s. The third change would have made that 34 s.

**They did not fix the audit's case.** At `36ca2d8`, the same throttle again left the node with its leaders, and most appends failed for 15 s. That case has TLS, a client that
opens its connections at the throttle, and a second node with a penalty. The script has none of those. Its cause was [TLS handshakes on the event loops](tls-handshakes.md).

Not built: acting on one stalled interval, which could also empty a restarted node whose code is cold; and a doubling wait before a node that lost its leaders gets new ones.
The other nodes did not notice every such loss.

A review found three faults by reading, and the experiment with TLS a fourth. Each has a unit test that failed before its fix.

| Fault | Fix |
|---|---|
| The next step of a slow node could lower its penalty, to the others' leader count | A step never lowers it |
| Of two other nodes, that count was the lower one. With 6 and 1 leaders on them, a starved node's penalty went from 2 to 1, and it kept 5 leaders | The upper median |
| Two slow intervals counted as consecutive, however long the idle time between them | An idle minute resets the count |
| A node whose health flapped more than once a second would block all balancing, by the [wait after a failure](recovery-tuning.md#the-late-partition-after-a-node-kill) | Only the loss of a node that was healthy for 5 s starts the wait |

## A penalty that overshoots
During a rolling upgrade, the penalty reached 8, because its cap was the other nodes' leader count, which a restart raises. The node's first leader returned 162 s after its CPU did.
In each interval, the penalty is now limited to the partitions for each other reachable node, 6 in that cluster. That is the smallest penalty under which the node keeps no leader.
