# Bugs found by fault runs

## A timed-out leadership transfer left a partition without a leader for good
- **Found by** `surety chaos --seed 4`: `NO_RECOVERY`, "Partition 4 has no leader that this node can reach", two minutes after
  `isolate_node_one_way`. No answer was wrong.
- **Evidence.** The last log line of the group was a transfer of leadership to the node that had just been cut off. No thread was blocked.
  Heap dumps showed the old leader in `STATE_LEADER` in the same term, with no proposer, and two followers.
- **Cause.** When a transfer times out, JRaft queues `onLeaderStart` and only then sets its role back to leader. Our handler steps down
  to get a fresh term, but first tested the role without the lock. On a loaded machine it won that race, saw a transfer, and did nothing.
  JRaft kept sending heartbeats, so nobody called an election.
- **Fix.** `Replica.abandonTerm` tests the role under the lock. `ReplicationTest.failedTransferEndsTheTerm` forces the race.

## A corrupt identity file kept a node down until an operator came
- **Found by** `surety chaos --seed 11 --faults corrupt_file,pause_node`: three random bytes in `node.properties`, and the node exited at
  every start with "belongs to node 'nJº-3', not to 'node-3'". No answer was wrong.
- **Why so late.** The 51 corruptions before it drew from log segments, table files and all files, and never hit one of the few small
  files. The fault now draws one of five classes of file first.
- **Cause.** The file had no redundancy, so damage looked like another node's directory or an unknown format.
- **Fix.** The node keeps a second copy and repairs either from the other. A checksum alone would show the damage but not the owner. A
  well-formed other `format_version` is still refused.
