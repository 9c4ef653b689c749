# Leads and weak checks after the fixes of 0.3.0

Model testers named these. None is reproduced on real processes unless it says so. The README lists the bugs that are.

## Leads

| Area | Suspicion |
|---|---|
| Memory | A worker of another SDK or of 0.2.0 can send one result with millions of small outputs or attributes, which the node parses whole |
| Replication | The scrub once found a divergent replica, after a hung disk, a snapshot install and power losses. That was on 0.2.0. [Twelve more runs and a search](bugs/scrub-found-a-divergent-replica.md) found no cause, and the harness was not ruled out |
| Network | HTTP responses have no checksum without TLS |
| Restore | Withholding varies: 42 of 620, 279 of 407, 26 of 701 and 69 of 850 restored obligations ended as `outcome_unknown`, before the rule for resent obligations added more. Idle event loops read secrets, also on a hanging file system |
| Workers | `leads__heap_exhausting_event_loses_its_failure` twice missed its precondition on a busy machine, and passed on a quieter one. Five crashing events slowed other handlers to one a second for a minute |
| SDK and client | One run of 70 kB appends was 37% slower than on 0.2.0, on a busy machine |

## Checks that a second reader found looser than they should be

| Check | Gap |
|---|---|

## Fixes that no tester has tried to break

- Every commit after `477b5a9d`: the fence's rule for replicas without state, the copy of an earlier recovery, discarded logs during a change of voters, custom serializers and iterators in sorted sets, and the repairs of the finds in `47bc605c`, `43f38435` and `477b5a9d`.
- Only read: a skip of a rebuild, rolled-back definitions in the configuration, timers from before the upgrade, the ready queue without credit, declined large deliveries, the client's choice of nodes, the console, and a group that waits on a learner.
- `RunFenceTest.fastClockOfAnEarlierProcessDoesNotEndOneThatRegainsAReplica` and `BacklogTest` changed, and the first has had no second reader.
