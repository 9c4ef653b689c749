# Metadata, routing and placement

## Problem

Membership, placement, providers, processors and tokens need one agreed version, but no event may wait for it, and a
cluster of 12 nodes should not need 12 voters.

## The metadata group and the local copy

Three voters run a pure state machine (`core.metadata`). Every other use goes through each node's *copy*: the newest
committed state that the node has seen from any source, ordered by version and written to a file before it is used.

| Option for nodes that are not voters | Verdict |
|---|---|
| Every node votes | A commit waits for 7 of 12, and every join is a Raft membership change before the node can learn anything |
| Raft learners | One more kind of replica in the disk check, and an empty node would have to be added before it could learn that the cluster exists |
| Fetch it in the reply to a status message | Chosen. The status exchange exists anyway, for routing |

The file is what keeps the group off the path: a restarted node opens its partitions at once, and a worker whose
definitions are unchanged is accepted by applying its registration to the copy and seeing that nothing changes.

Replay is a trap. A voter that replays its log passes through old placements, so the obvious rule, to delete any replica
that the placement does not list, would delete live data. The copy therefore never goes back, and a replica is deleted only if the group's current leader
reports the same voters as the placement.

Every command is idempotent, so that the client can repeat one after an unknown result. The test fixture applies each
command twice and compares.

## Creating a cluster

The same command must create a cluster, restart a node, restart a wiped node, and join a new one. A node without data
cannot tell these apart from its options: a joiner named `node-10` even sorts among the first three of its `--peers`. So
it asks. If any peer has metadata it takes that, and it creates a cluster only after *every* listed peer has said that it
has none. The price is that all initial nodes must be up once. The same first exchange compares cluster ids before any
Raft group is opened.

## Configuration files against operators

| Option | Failure |
|---|---|
| The file wins at each start | A restart resumes a provider that an operator paused during an incident |
| The file counts only at creation | Editing the file does nothing, silently |
| Apply if it differs from the last applied file | In a rolling change, a node that crashes and restarts with the old file reverts the change |
| A digest for each node, and a three-way merge against the last applied file | Chosen |

## Routing

Each node sends its status to every other five times a second, and at once when a leadership changes. The router reads
leaders from that alone, so it works the same on a node without a replica of the partition, and never calls into JRaft,
whose lock is held during a vote's fsync.

Forwarded appends are batched for each partition, with two batches in flight. Batching for each peer makes larger
batches, but one partition without a quorum would hold up the other partitions of that peer. One-way messages with
request ids avoid that, but need their own timeouts and twice the messages. Neither was built. A paused leader never
answers, so a forwarded call is abandoned 200 ms after its node stops being the leader, and not after the 10 s timeout.

## Leaders

A node gives a partition away if the other node leads two fewer, or one fewer and is the placement's first choice. Each
transfer lowers the sum of squared counts or, at the same sum, raises the number of first choices, so it cannot flap. The
simpler "always return to the first choice" would leave a split of 8 to 4 alone while a node is down, and is uneven after
moves. From 200 random starts each, 3 nodes always end at exactly 4 leaders, and 4 and 12 nodes within one of that.

## Moves

The metadata leader commits a move as the placement's target. The group's own leader changes its voters until they match
and then commits the end of the move, guarded by the move's number. Nobody holds progress in memory. One move runs at a
time: that bounds the load, and makes the greedy policy easy to reason about. It is also the limit: a dead node of a
large cluster is rebuilt at one transfer's speed.

On real processes, on an overloaded machine and under load, draining one of four nodes moved its nine partitions (80 to 100 MB
each) and the metadata group in 34 s. A replica of 10 GB was not tried. The first such run found that moves ended too
early (`bugs/node.md`). Adding the new replica as a fourth voter first would also have fixed that, but while it catches
up, a group whose third voter is dead would have no quorum.

## Forced recovery

The survivors first agree on the newest copy of the metadata, force the metadata group, and commit one command that
raises the recovery count, pauses every provider and moves the versions into a new range (count times 2^32), because
lost nodes may have used the next versions. Only then are partitions opened, so no leader can send before it knows. A
marker file stops an option that was left in a service definition from forcing a second recovery.
