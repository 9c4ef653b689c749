# Bugs found by fault runs

## A timed-out leadership transfer left a partition without a leader for good
- **Found by** `surety chaos --seed 4`: `NO_RECOVERY`, "Partition 4 has no leader that this node can reach", two minutes after
  `isolate_node_one_way`. No answer was wrong.
- **Evidence.** The last log line of the group was a transfer of leadership to the node that had just been cut off. No thread was blocked.
  Heap dumps showed the old leader in `STATE_LEADER` in the same term, with no proposer, and two followers.
- **Cause.** When a transfer times out, JRaft queues `onLeaderStart` and only then sets its role back to leader. Our handler steps down
  to get a fresh term, but first tested the role without the lock. On a loaded machine it won that race, saw a transfer, and did nothing.
  JRaft kept sending heartbeats, so nobody called an election.
- **Fix.** `Replica.abandonTerm` tests the role under the lock.
