# Leads and weak checks after the fixes of 0.3.0

Model testers named these. None is reproduced on real processes unless it says so. The README lists the bugs that are.

## Leads

| Area | Suspicion |
|---|---|
| Memory | A worker of another SDK or of 0.2.0 can send one result with millions of small outputs or attributes, which the node parses whole |
| Replication | The scrub once found a divergent replica, after a hung disk, a snapshot install and power losses. That was on 0.2.0. [Twelve more runs and a search](bugs/scrub-found-a-divergent-replica.md) found no cause, and the harness was not ruled out |
| Effects | In a stream whose other targets all hang, a doubt whose first two calls fail waits one `call_timeout` for each earlier doubt. A paused account with many untracked accepted lanes can fill the poll reserve. One paused backlog can hold the node's budget of extra lanes, which leaves other providers their fixed part |
| Connectors | A body that is no strict JSON, such as `{"state":"ok","a":NaN}`, stays in doubt whatever `applied_states` lists |
| Network | HTTP responses have no checksum without TLS |

## Checks that a second reader found looser than they should be

| Check | Gap |
|---|---|

## Fixes that no tester has tried to break

The repairs of testers' finds in the replica fence, the scrub, `ForgottenLineage`, the evidence rules, `SuccessBodies`, the workers' byte credit, the lane limit and the last two of the JSON binding.
The poll reserve, the rotation of lanes that wait for permits, the second call of a probe, the denial after a proving lookup, the scaled yield of concurrency and the GitHub cursor.
The fixes of the console, the Java client, resubmits and skips were read but not run by a second tester.
