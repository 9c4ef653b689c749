# Bugs in replication

| Bug | Found by | Fix |
|---|---|---|
| The heartbeat interval was a fifth of the election timeout, so with a long timeout an idle follower learned of a commit minutes late | `closedConnectionStartsElectionWithoutTheTimeout`, which sets 10 minutes | At most 200 ms |
| A transfer of leadership to a quarantined or lagging voter stopped all proposals for an election timeout | Review | The leader tries only a voter that answers and is current |
| Compaction could release entries up to a snapshot that was downloaded but not yet loaded | Review | It never releases past the last delivered entry |
