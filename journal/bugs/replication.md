# Bugs in replication

| Bug | Found by | Fix |
|---|---|---|
| The heartbeat interval was a fifth of the election timeout, so with a long timeout an idle follower learned of a commit minutes late | `closedConnectionStartsElectionWithoutTheTimeout`, which sets 10 minutes | At most 200 ms |
| A transfer of leadership to a quarantined or lagging voter stopped all proposals for an election timeout | Review | The leader tries only a voter that answers and is current |
| Compaction could release entries up to a snapshot that was downloaded but not yet loaded | Review | It never releases past the last delivered entry |
| After a transfer timed out, the leader could keep its term but take no proposals, for good. JRaft announces leadership before it sets its state, and a check without the lock dropped the step-down | `surety chaos`, seed 4, in a one-way partition | The check takes the lock, and every tick repeats a missed step-down. `failedTransferEndsTheTerm` forces the race by pausing JRaft between the two steps |
| A change of voters completed while the new voter was still empty, if the log had under 1,000 large entries | Moving replicas between nodes | The catch-up margin is 8 entries |

The faults that the audit found by reading the sources of JRaft are in `../audit-replication.md`.
