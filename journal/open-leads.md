# Leads and weak checks after the fixes of 0.3.0

Model testers named these. None is reproduced on real processes unless it says so. The README lists the bugs that are.

## Leads

| Area | Suspicion |
|---|---|
| Replication | The scrub once found a divergent replica, after a hung disk, a snapshot install and power losses. That was on 0.2.0. [Twelve more runs and a search](bugs/scrub-found-a-divergent-replica.md) found no cause, and the harness was not ruled out |
| Restore | In a cluster that was ever restored, `providers repin` reads all secrets of the provider on the event loop of each partition, which slow files would block. It skips an unreadable secret without an error, so that backlog waits |
| Restore | Withholding varies: 42 of 620, 279 of 407, 26 of 701 and 69 of 850 restored obligations ended as `outcome_unknown`, before the rules for shared keys and unfulfilled outcomes added more |
| Restore | An operator's resubmit or retry after the restore can repeat the work of a forgotten rerun. A rolling backup during a drain, with one lost copy, once left a partition that asked for a forced recovery |
| Effects | A takeover during an expiry of a million obligations once delayed other providers' effects by 55 s. With an account for each project, a provider-wide 429 or hang seems to be handled only account by account |
| Effects | By reading: a node also lists the failing accounts of its own last status, so its status can grow beyond 16 of them, up to 4,096. The conformance suite checks an abort of unfinished work only if the contract has a lookup |
| Effects | By reading: a target's probe holds its account's concurrency slot while it waits among the provider's probes. During the upgrade, nodes of 0.2.0 may refuse a Slack contract without `lookup_lag` |
| Connectors | A handshake that outlasts the send lease of 5 s should be served by [the pool's spare connection](bugs/slow-handshake-prevents-every-send.md), but no real run has shown it |
| SDK and client | One run of 70 kB appends was 37% slower than on 0.2.0, on a busy machine |
| JSON | The refusal of a null under `@JsonSetter(nulls = SKIP)` advises `@JsonInclude(ALWAYS)`, which cannot help. A primitive record component with `@JsonIgnore` is stored but unreadable. A class without a usable constructor loses subtypes silently |

## Checks that a second reader found looser than they should be

| Check | Gap |
|---|---|

## Fixes that no tester has tried to break

- Every commit after `477b5a9d`: the fence's rule for replicas without state, the copy of an earlier recovery, discarded logs during a change of voters, custom serializers and iterators in sorted sets, and the repairs of the finds in `47bc605c`, `43f38435` and `477b5a9d`.
- Only read: a skip of a rebuild, rolled-back definitions in the configuration, timers from before the upgrade, the ready queue without credit, declined large deliveries, the client's choice of nodes, the console, and a group that waits on a learner.
- `RunFenceTest.fastClockOfAnEarlierProcessDoesNotEndOneThatRegainsAReplica` and `BacklogTest` changed, and the first has had no second reader.
