# The audit

The harness and its checker were written together with the system, so they can share its blind spots. [The TypeScript recorder](experiments/audit/recorder/README.md) is a
second recorder, two processors, six providers and a checker, written from the documents by seven models that wrote none of the system. They
made runs 1 to 4, 5 to 7, 8 to 10, 11, 12, 13, and 14 to 16. The second and third reviewed and extended the earlier work, and the last four changed no check. Runs 1 to 11 were on separate machines, and runs 12 to 24 on one.
Runs 17 to 19 repeat 14 to 16 with the driver and the checker unchanged, but an author of the system started and read them.
In all but run 12, a power loss really drops unsynced writes. The code was also read: see [replication and storage](audit-replication.md),
[connectors, gateway and scheduler](audit-connectors.md), and [the maintainer's review](maintainer-review.md).

**[Runs 22 to 24](#runs-22-to-24-on-oversubscribed-cores) on `0e00ea89` of 0.3.0, all failed the checker**, on a machine with several times more runnable threads than cores.
No event was lost, duplicated or reordered. But a starved mock without keys applied requests after its own `request_lifetime`, and 917 obligations had a duplicate or an unrecorded effect.
That cause is proved for 907 of them. No fault of the product was shown. [Controls of all three scenarios](#controls-with-a-higher-priority), whose processes had priority, passed.

**On `52c2ca0`, which used JRaft, no event or effect was lost, duplicated or reordered** in [runs 17 to 19](#runs-17-to-19-on-one-machine): 748,163 events and
1,887,125 obligations, under partitions, power loss, rolling upgrades, membership changes and clock skew. 14 obligations needed an operator.
Runs 17 and 18 passed the checker. **Run 19, with clock skew, failed it with 46 `early_expiry` objections.** Each has [evidence](#the-objections-of-run-16) that the TTL had elapsed,
or that a leader's clock had passed the deadline. That fault is fixed, and [run 20](#run-20-clock-skew-with-confirmed-time) passed.
**These runs were on one machine, with one kernel. Neither commit has been audited on separate machines.**

The last code audited on separate machines is `b49eb52`, which lacks the leader penalty, shared delivery messages, the variable token lease,
the single large change buffer, pipelined attempts, frame checksums and TLS handshakes outside the event loops.
**There, no event or effect was lost, duplicated or reordered** in run 11: 252,639 events and 637,464 obligations.
The checker had no objection, and 4 obligations needed an operator. [Some faults](#what-only-earlier-runs-cover) ran only on earlier code.

Nor was any on `2bc6c33`, which differs from it only in the assignment of replicas to event loops, in runs 8 to 10: 796,879 events and 1,527,964
obligations. Runs 8 and 10 passed the checker. **Run 9 did not: it has two `early_expiry` objections**, from a check that is
[stricter than the promise](#the-early_expiry-objections) when clocks differ. 13 obligations needed an operator.

## Setup

Three virtual machines of 4 cores, each with one node (12 partitions, no start-up cache) and one worker. A fourth ran the recorder and the
providers, and was never powered off. A fifth joined the cluster in runs 6, 7 and 9. The load is 417 events/s, Zipf over 60,000 streams, to
random nodes. It continues through outages, so each outage ends in a backlog.

5% of appends are batches, 5% are abandoned after one request, 2% are repeated and 1% are repeated with other content. 20% of effects have
a TTL of 10 ms to 30 s, 1% are declined and 0.5% are invalid. 1% of provider calls are ambiguous. The contracts are: keys with lookup and
abort; keys with 202 and a lagging lookup; keys alone; a lagging lookup with an enforced deadline; and the same without one.

Runs 1 to 4 used the example `relay` and `--idle-timeout 20s`. The review of those runs found these gaps, which runs 5 to 7 close:

| Gap | Addition |
|---|---|
| Only leaders answer reads, and followers now install changes that they did not compute. A wrong follower stays hidden | `reread` compares every stream six more times: with each node stopped in turn, and then from each node alone after a forced recovery |
| With one processor, "every processor sees that order" had one case, and no state was large enough for a worker to cache | `audit-observer` hashes the offsets of events, emitted events and outcomes into a state that grows |
| A repeat followed its original at once, so it met the same leader | Repeats of random earlier appends, and of each stream's first in every reread |
| No supersede, cancel, timer, emitted event, `expected_offset` or restricted token | `audit-relay`, and the recorder as an operator who cancels |
| A limit of 300 arrivals a second would pass a steady 250 | Also at most 2,100 in 10 s |

Runs 8, 10 and 11 add *bursts*: 20,000 effects every 30 s for a sixth provider, which has no limit, no added latency and no keys, so that a wrong
resend is a duplicate.

Runs 5 to 9 and 11 start with 700 MiB of filler events, so that an empty or old disk catches up from snapshots. The filler ends early, because
followers apply large events themselves instead of installing changes. `max_sender_pause` is 45 s, and the longest pause 20 s.
A *rotation* stops each node for 1.6 s in turn, so that leaders change every 3 s.

## Runs

| Run | Commit | Faults, all under load | Events | Violations |
|---|---|---|---|---|
| 1, TLS, 500 s | `457f7e1` | Power loss on all nodes 4 times (once during recovery, once with a node cut off; a fifth came after the load) and on one 3 times. 6 partitions: two-way, one-way, three-way, and between two nodes only. A paused machine, a paused worker, all workers killed. Clocks at -7 s and +7 s. A wiped disk, an old copy of a disk, a destroyed and replaced machine | 207,616 | 0, after one wrong check was replaced |
| 2, 440 s | `11a9c79` | 650 MB of filler events, so that catching up takes snapshots. A wiped disk, with two power losses during its catch-up. Power loss on all nodes 4 times, one of them with one replica lagging and another restored from an old copy. 2% packet loss with reordering. Disks at 150 operations/s. Clocks at -1 h and +1 h | 182,943 | 0, after an operator resolved 2 doubts and every clock was advanced an hour for 2 more |
| 3, TLS, 430 s | `615a03c` | 32 random faults, about 7 s apart: 8 power losses (3 on all nodes), 6 full disks, 5 pauses, 2 SIGTERMs, 5 partitions between nodes, 6 one-way cuts to or from the providers | 178,108 | 0, after an operator resolved 4 doubts |
| 4, TLS, 505 s | `48bcacd` | The faults of run 1, with all 5 power losses of all nodes under load, and 800 MB of filler, so that the wiped disk and the new machine were rebuilt from snapshots | 209,466 | 0, after the recorder resolved 3 doubts as the operator |
| 5, TLS, 530 s | `05edb89` | Power loss on all nodes 3 times (once with a node cut off, and again 4 s after it was reconnected) and on one twice. 6 partitions, as in run 1. A paused machine, a paused worker, a SIGTERM, all workers killed 3 times. Clocks at -7 s and +7 s during a rotation. A wiped disk and an old copy. Corrupt log segments, identity and metadata files, and every table file of a running node. A destroyed machine, replaced under its id | 221,662 | 0, after the recorder resolved 2 doubts |
| 6, 540 s | `05edb89` | Power loss on all nodes 3 times (once with one replica lagging and another restored from an old copy, once during a drain). 2 partitions, and 3 one-way cuts to or from the providers. 2 nodes killed at once, all workers killed 3 times. A full disk, slow disks, packet loss. 3 rotations. Clocks at -1 h and +60 s. The membership changes of run 7 | 226,125 | **2 `early_expiry`**, explained below. The recorder resolved 4 doubts |
| 7, TLS, 620 s | `5d1efc6` | About the scripted faults of run 9, without the slow round trips, and with corrupt table files | 259,608 | 0, after the recorder resolved 1 doubt |
| 8, bursts, 860 s | `10a2e81`, upgraded to `2bc6c33` | See the next table | 364,229 | 0, after the recorder resolved 6 doubts |
| 9, TLS, 800 s | `2bc6c33` | See the next table | 334,683 | **2 `early_expiry`**. The recorder resolved 6 doubts |
| 10, bursts, 230 s | `2bc6c33` | Round trips of 200, 150, 100 and 50 ms. A machine destroyed during a burst, and replaced under its id after the load. No rereads | 97,967 | 0, after the recorder resolved 1 doubt |
| 11, TLS, bursts, 600 s | `b49eb52` | See the next table | 252,639 | 0, after the recorder resolved 4 doubts |

A rehearsal of 200 s on `26f7c69` found a bug in token revocation and one in a new check. Two rehearsals of the bursts, of 33 s and 100 s, had no
violation. No run was discarded. Run 10 was added because no attempt of run 9's destroyed machine had to wait `max_sender_pause`.

| | Run 8 | Run 9 | Run 11 |
|---|---|---|---|
| Upgrade | One node at a time, from 92 to 185 s and each during a burst: by SIGTERM, SIGKILL and a power loss. A rotation and a partition while the builds were mixed | None | None |
| Processes | All workers killed 3 times, a worker paused for 12 s, a node paused for 15 s, a rotation | All workers killed 3 times, a worker paused for 12 s, a machine paused for 18 s, 2 nodes killed at once, a SIGTERM, a rotation | All workers killed 5 times and sent SIGTERM once. A worker paused for 10 s, a node for 12 s and a machine for 16 s. SIGTERM to all nodes once, and to one 3 times, the last while another was down. One node killed 3 times, and 2 at once. A rotation |
| Network | A one-way cut from the providers during a burst. A round trip of 400 ms, 4 times | 6 partitions: two-way, one-way in each direction, between two nodes only, and three-way. 2 one-way cuts to or from the providers. Round trips of 100 and 200 ms. 2% loss with reordering and duplicates | 5 partitions: 2 two-way, one-way in each direction, and three-way. 2 one-way cuts to or from the providers |
| Power | Lost on one node and later on all, each during a burst | Lost on all nodes 3 times: with one replica lagging, after which a second returned with an old copy and the only complete one 8 s later; with disks at 150 operations/s; and again 10 s after their start. Lost on one node twice: while it rebuilt a wiped disk, and while it joined | Lost on all nodes twice, and on one 3 times, the last 7 s after its disk was wiped |
| Disks | An old copy that the earlier build wrote. All 116 table files of a running node corrupt. A disk wiped during a burst, while a second node was paused | Wiped, an old copy, full, 2 corrupt log segments | Wiped twice, an old copy |
| Clocks | -7 s and +7 s for 22 s, during the rotation | -1 h and +60 s for 26 s, during the rotation | Unchanged |
| Membership | Unchanged | A fourth node joined. Another was drained to no replica and activated again. The fourth machine was then destroyed and drained, and removed after the load | Unchanged |
| Then drawn at random, about 8 s apart | Seed 8: 6 power losses (2 on all nodes), 6 killed nodes, all workers killed twice, a pause, 4 partitions, 3 cuts to the providers | Seed 9: 4 power losses (2 on all nodes), a killed node, 3 pauses, 3 partitions, 2 cuts to the providers | Seed 11 drew the order, nodes and times of the faults above, 7 s or more apart. The last kill and SIGTERM were added by choice |
| Starts of a partition's leader; snapshot copies | 393; 33 | 408; 55, on the three permanent nodes | 282; 94 started |

The seeds select only those faults. The workload has no seed, and differs in each run.

**Can these runs fail?** With the log's `fdatasync` removed, one power loss on all nodes lost committed entries: two nodes exited with
"A new entry has index 7, but partition-5 has applied 214" or the like, and the cluster did not come back. With followers that alter a target's
name in one of 1,000 installed values, a run of 30 s passed every other check, and one reread with a node stopped reported 11 streams.
Its `test/` feeds the checker each kind of violation.

## Promises that the runs check

The promises are those of the design, the README and `docs/`. Each check ran under all the faults of its run. **No column is of 0.3.0, and only the last two are of
separate machines.** The last column sums runs 8 to 10, of which
the first 92 s are of `10a2e81` alone. In runs 8 to 11, everything had settled 12, 8, 28 and 17 s after the load ended.

| Promise | Check | Runs 17 to 19, on `52c2ca0`, one machine | Run 13, on `a866b69`, one machine | Run 11, on `b49eb52` | Runs 8 to 10, on `2bc6c33` |
|---|---|---|---|---|---|
| 1. An acknowledged event is never lost, also with one destroyed disk or a power loss on every machine | Each acknowledged id is at its acknowledged offset in the final read, with its data | Held: 705,458 acknowledged appends, 83,532 of them after a retry | Held: 385,850 acknowledged appends, 23,602 of them after a retry | Held: 237,590 acknowledged appends, 47,285 of them after a retry | 751,875 acknowledged appends, 59,809 of them after a retry. Held |
| Offsets have no gaps, a batch is atomic, a repeat gets the first offset, other content gets 409, and nothing unsent or refused is stored | `check-streams.ts` | Held: the same, 7,436 appends without an answer, and 2,280 refused conditional appends | Held: the same, 1,936 appends without an answer, and 1,010 refused conditional appends | Held: the same, 4,021 appends without an answer, and 520 refused conditional appends | The same, 5,213 appends without an answer, and 1,592 refused conditional appends. No other append was only refused. Held |
| `expected_offset` stores at that offset or not at all | `ignored_condition`, `refused_event_stored` | Held: 3,323 acknowledged, 2,280 refused, 252 without an answer | Held: 2,363 acknowledged, 1,010 refused, 56 without an answer | Held: 1,153 acknowledged, 520 refused, 119 without an answer | 4,825 acknowledged, 1,592 refused, 161 without an answer. Held |
| One total order; appends and reads are linearizable | No operation sees a shorter stream than one that had ended before it started. Every record read equals the final one | Held: 264,764 reads; 106,282 streams read at the end | Held: 153,607 reads; 45,709 streams read at the end | Held: 84,266 reads; 38,168 streams read at the end | 295,427 reads on random nodes; 109,334 streams read at the end. Held |
| The replicas agree | `diverged_replica`: records and both processors' states equal the final read, after a repeat of the first append | Held: 355,882 rereads, with each node stopped in turn | Held: 137,127 rereads, with each node stopped in turn | Held: 114,504 rereads, with each node stopped in turn. 24 of the 36 replicas led for a whole pass | 518,562 rereads in runs 8 and 9. 25 and 24 of the 36 replicas led for a whole pass as they were, and all 36 after a rebuild from their own snapshot and log. Held |
| A live tail resumes without a gap or a repeat | Consecutive offsets up to the stream's end, equal to the final read | Held: 545,381 records | Held: 296,654 records | Held: 184,252 records | 587,301 records on 8 tails a run, each reconnected at least every 10 s. Held |
| Every processor sees that order, outcomes included, and nothing is skipped | The observer's hashes equal those of the final records | Held: 748,163 events, 36,966 emitted events, 1,887,125 outcomes | Held: 407,872 events, 19,925 emitted events, 1,039,717 outcomes | Held: 252,639 events, 12,317 emitted events, 637,464 outcomes | 796,879 events, 39,637 emitted events, 1,527,964 outcomes. Held |
| Exactly one call commits, atomically; SIGKILL of a worker is safe, and parks nothing | The obligations and emitted events are exactly the events', in order, numbered from the processor's state, which never goes back. There is no record of another type | Held: the same; 29,343 state reads | Held: the same; 16,936 state reads | Held: the same; 9,056 state reads | The same; 32,609 state reads. Held |
| A timer is durable, fires once and not early, and not after it was replaced or cancelled | `check-processors.ts` replays the commits, and compares the processor's count | Held: 42,603 fired timers | Held: 23,410 fired timers | Held: 14,390 fired timers | 45,819 fired timers. Held |
| 2. Exactly one recorded outcome | One outcome each, none `outcome_unknown`; `failed` only after a refusal | Held: 1,887,125 obligations. 14 needed an operator, as documented | Held: 1,039,717 obligations. 3 needed an operator, as documented | Held: 637,464 obligations. 4 needed an operator, as documented | 1,527,964 obligations. Held. 13 needed an operator, as documented |
| A TTL counts from the source event, and ends by the leaders' wall clocks | `wrong_obligation`; `early_expiry`: the outcome's time or the provider's clock shows that the deadline had passed | 174,852 expiries. Held without clock skew. **46 objections** among the 25,327 of run 19, [below](#runs-17-to-19-on-one-machine) | Held: 86,772 expiries, but **without clock skew** | Held: 51,884 expiries, but **without clock skew** | 138,066 expiries. **2 objections**, [below](#the-early_expiry-objections) |
| 3. A fulfilled effect is observed once, any other never; a key belongs to one obligation | The providers' log by key, with body and result, kept for at least 16 s after the last outcome | Held: 1,676,038 fulfilled, 185,631 expired, 25,456 failed; 1,713,411 sends, 214,761 lookups, 159 aborts | Held: 932,307 fulfilled, 93,314 expired, 14,096 failed; 950,689 sends, 207,438 lookups, 86 aborts | Held: 573,389 fulfilled, 55,395 expired, 8,680 failed; 584,720 sends, 48,330 lookups, 44 aborts | 1,360,402 fulfilled, 146,883 expired, 20,679 failed; 1,389,970 sends, 209,732 lookups, 231 aborts. Held |
| A supersede or cancel withdraws its obligation and no other, and an operator's is recorded | `check-withdrawals.ts`: each such outcome has its request, and one withdrawn behind the head of its lane is never sent | Held: 7,597 superseded, 3,182 cancelled; 1,198 acknowledged cancels by the operator | Held: 4,320 superseded, 2,222 cancelled; 1,189 acknowledged cancels by the operator | Held: 2,450 superseded, 1,061 cancelled; 481 acknowledged cancels by the operator | 5,883 superseded, 2,934 cancelled; 1,627 acknowledged cancels by the operator. Held |
| 4. Effects of a lane are in order | The provider's own sequence numbers | Held: 1,676,038 effects | Held: 932,307 effects | Held: 573,389 effects | 1,360,402 effects. Held |
| 5. A stream without a leader never acknowledges and loses an append | As promise 1 | Held in every partition, pause and power loss | Held in every partition, pause and power loss | Held in every partition, pause and power loss | Every partition, pause and power loss. Held |
| An ambiguous timeout ends in no duplicate and no loss | As promises 2 and 3 | Held: 1% of calls, and those in flight at each fault | Held: 1% of calls, and those in flight at each fault | Held: up to 698 doubts at once | 1% of calls, and those in flight at each fault: up to 4,253 doubts at once. Held |
| A recovery does not flood providers | At most 300 arrivals in any second and 2,100 in any 10 s, at the five providers with a limit | Held in 5 full restarts, the slow round trips and the clock steps: at most 207 and 1,978 | Held in 3 full restarts, the other outages and the slow round trips: at most 210 and 1,992 | Held in 3 full restarts and the other outages: at most 203 and 1,946 | 8 full restarts, and other outages, each followed by a backlog. Held: at most 205 and 1,978 at a limit of 200/s |
| The default permit limit grows past 1,024 while commits are slower than calls | One node's sends in 390 ms at a round trip of 400 ms, read apart from the checker. Each needs a commit after its permit, so all held one at the same time | **Not measured** | **Not measured** | **Not covered** | 4 backlogs of run 8. Held: at most 1,022 on the earlier build. On the final one, 1,536 and 1,517 on a node that then lost power, and 1,745 on one that was then wiped |
| A destroyed machine's calls wait `max_sender_pause`, and block only their lanes | The obligations' attempts, read apart from the checker | **Not measured.** Every obligation settled | Seen only in the count of open obligations: after the last power loss, 2,635 stayed open until 65 s after it, while the others settled | **Not covered** | 1,021 open attempts in run 10. Held. A lookup settled 439 within 5 s. The other 582 were resent or expired after 57 to 78 s; the lease, the pause, the lifetime and the lag add up to 55.5 s |
| A token appends only within its scope and prefix, and not after its revocation | `accepted_token`, `phantom_event` | Held: 6,685 appends, of which 5,697 got 401 or 403, the others 503 or no answer | Held: 3,755 appends, of which 3,436 got 401 or 403, the others 503 or no answer | Held: 2,272 appends, of which 1,702 got 401 or 403, the others 503 or no answer | 7,199 appends: 6,476 got 401 or 403, the others 503 or no answer. Held |
| A full restart, and a wiped, old, full or corrupt disk, need only the usual command; members change under load | Every node becomes ready, by its log, `/health/ready` and `cluster status` | Held for 5 full restarts; wiped, old and full disks; and 3 joins, 3 drains and 3 removals. **Corrupt disks are not covered** | Held for 3 full restarts, and wiped, old and full disks. **Corrupt disks and member changes are not covered** | Held for 3 full restarts, and wiped and old disks. **The rest is not covered** | The faults above. Held |
| A rolling upgrade keeps the data and the service | Every check above; the counts for each 5 s | Held twice, from `10a2e81`, with TLS. The counts do not isolate the upgrade from the filler and the other faults | Held, from `10a2e81`, with TLS and 699 MiB of filler from that build. At least 1,500 of 2,085 events were acknowledged in each 5 s | **Not covered** | Run 8, with 700 MiB of filler from the earlier build. Held. At least 1,502 of 2,085 events were acknowledged in each 5 s |
| Appends and effects continue during a deploy, and while a majority is connected | The counts for each 5 s, read apart from the checker | Held for deploys. **Appends [fell below half](#runs-17-to-19-on-one-machine) at round trips of 300 and 400 ms, while a starved node was needed for a majority or penalties were disabled, and during upgrades on shared cores** | Held for deploys, partitions and the loss of one node. **Most appends and calls [failed](#what-run-13-found) at round trips of 300 and 400 ms, and once while a node was starved of CPU** | Appends stopped only without a running majority, and for about 12 s while a restarted node waited for one that was cut off, as [documented](../docs/internals/replication.md#the-disk-check). No slow network | The faults above. Appends stopped only without a majority, or while a restarted node waited for a stopped one, as documented. **Effects with a rate limit stop on a [slow network](#what-runs-8-to-10-found)** |

### What only earlier runs cover

None of these ran on `52c2ca0` or later. Their last runs, 8 to 11, were on separate machines:

- Separate kernels, disks and network interfaces, and skew of a kernel's own wall clock.
- A destroyed machine with calls that must wait `max_sender_pause`.
- Nodes without TLS. Run 12 also had none.
- The rereads after a forced recovery.
- Slow and corrupt disks.
- Random loss, reordering and duplication of packets, and the measurement of the permit limit.

A clock more than 60 s ahead ran only in run 2. No run corrupted bytes in transit, or downgraded a node.

## Promises that the project's tests check

The runs cannot cover these. Each test was read, to see that it asserts the promise. The audit did not run them; `bin/test` does.

| Promise | Test | What it asserts |
|---|---|---|
| 5. p99 under 5 s after 50,000 evictions, and every other speed | `bench deploy-storm`; see [performance](../docs/performance.md) | A measurement. `HarnessIT.deployStormResumesEveryStream` runs 1,000 streams and asserts no time |
| A recovery does not rescan history | `ObligationTest.readsAsManyKeysOnTakeoverAfterALongHistoryAsAfterAShortOne` | Equal reads, under 5, after 1 and after 20,000 events, by the leader's own counter |
| No resend after a provider has dropped a key | `ExplorationTest`; `MutantTest`, `IGNORE_KEY_WINDOW` | Without the rule, the exploration finds a duplicate |
| A doubt without proof ends as `outcome_unknown`, and can be resubmitted once under a new key | `ObligationTest.handsAnUnprovableDoubtToAnOperator`; `SimulationTest` must reach that outcome | The outcome, the listing, the new key, and the refusal of a second resubmission |
| A suspended machine that was replaced causes no duplicate; another kernel or a copied directory proves no exit | `MutantTest`, `REPLACEMENT_STOPS_SENDER`; `ProcessHistoryTest.provesNoCrashUnderAnotherKernel` and `provesNothingFromTheLockOfACopiedDirectory` | A wrong result without the rule; no proof, with a simulated `/proc` |
| Two lost disks leave a group unavailable, with the reason | `ForcedRecoveryTest.twoLostDisksNeedForcedRecovery` | No leader until a recovery is forced |
| A forced recovery pauses providers and doubts unsettled work | `NodeRestartTest.recoversFromOneSurvivorWithEveryProviderPaused`, `ObligationTest.treatsWorkFromBeforeAForcedRecoveryAsInDoubt` | The pause, the refusal of a node with the old history, and a send only for the new event. The runs force a recovery only with nothing open |
| A dead node's replicas are rebuilt after `--replace-after` | `ElasticClusterTest.rebuildsTheReplicasOfANodeThatStaysDead` | Every event is served after a second node stops |
| A bad event parks only its stream, visibly, until a new version or a recorded decision | `BadProcessorIT.parksOnlyTheStreamOfTheBadEventUntilANewVersion` and `operatorRetriesOneEventAndSkipsAnother` | The records, the other streams' effects, and the effects afterwards |
| A state rebuild records no obligation | `ProcessorDeployIT.stateRebuildRecordsNoObligation` | The stream's length is unchanged |
| `LATEST` and `EARLIEST` start where they say | `StreamTest.startsNewProcessorsAtTheirBarrierOrAtTheEarliestEvent` | The delivered ids, with 250 idle streams |
| `not_before` delays an effect | `ProcessorTestKitTest.notBeforeDelaysTheEffect` | The effect's time |
| Limits of targets and of concurrency hold for the cluster | `NestedLimitTest.targetRateHoldsAcrossNodesAndIsSharedByThem` and `providerConcurrencyIsClusterWide` | Peak counts, in virtual time |
| The default permit limit stays within 1,024 to 4,096, and one stalled commit causes no burst | `RateLimitTest.defaultLimitGrowsOnlyWhileCommitsTakeLongerThanCalls` and `oneStalledCommitRaisesTheDefaultLimitByAnEighthAtMost` | Peaks of 4,096, then 1,024; at most 1,152 after a stall |
| A burst at the end of an issuer's lease shares no rate window with its successor, and a delayed write cannot shorten the recorded lease | `RateLimitTest.burstAtTheEndOfALeaseSharesNoWindowWithTheSuccessor`, `MetadataReplicaTest` | At most 200 calls in any second; the later lease after both commits |
| A corrupted frame between nodes is never used | `FrameCodecTest`, `ReplicationTest.entryCorruptedInTransitIsSentAgain` | A rejection of each flipped bit, and of a lost or repeated frame; equal replicas |
| A provider's outage ends without a burst, and a large stream delays only itself | `ProviderFaultTest.outageGetsSingleProbesAndEndsWithoutABurst`, `FairnessTest.oneLargeStreamDelaysOnlyItself` | One probe at a time and at most 200 calls a second; 1,000 small streams are done in 5.5 s |
| Every route needs its scope, a revocation ends connections, and peers need the authority's certificate | `AuthorizationTest`, `PeerNetworkTest.mutualTlsAcceptsOnlyTheAuthoritysCertificates` | 401 and 403 on each route, closed sockets, refused peers |
| The API's size limits | `EventApiTest.acceptsEachLimitAndRefusesOneMore` | Both sides of six limits of an append |
| A released data directory stays readable | `ReleasedDataDirectoryIT.servesEveryRecordAndContinuesTheOpenObligations` | Equal content, and the open obligations are fulfilled |
| An attempt is one request, committed before it is sent, and never written after its lease | `MutantTest`, `SEND_BEFORE_COMMIT`; `HttpProviderGatewayTest.doesNotReplayWhenAReusedConnectionCloses`, `doesNotFollowARedirect` and `writesNothingAfterTheLeaseOnAnOpenConnection` | A violation without the rule; the requests that the server received |
| A doubt keeps the configuration that it was sent with, and a provider with open obligations cannot be removed | `MutantTest`, `IGNORE_PINNED_PROVIDER`; `OperatorApiTest.removesAProviderOnlyOnceItHasNoOpenObligation` | A wrong result without the rule; 409 until the outcome |
| Proof of an effect after another outcome is noted, and bars a resubmission | `ObligationTest.notesProofThatContradictsAnOperatorAndRefusesTheResubmission` | An unchanged outcome, one note, and the refusal |
| Retries do not grow a stream, and waiting costs no write | `ObligationTest.doesNotGrowWithRetries`, `BacklogTest.proposesNoLogEntryWhileLanesWaitForPermits` | 2 records after 10,000 calls; no log entry for 50,000 waiting lanes |
| `Retry-After` stops every node, and a restart does not undo an operator's pause or limit | `ProviderFaultTest.retryAfterStopsEveryNodeAndSurvivesAFailover`, `MetadataRulesTest.keepsAnOperatorsChangesThroughARestartWithTheSameFile` | No call for 9.9 of 10 s, across a failover; an equal definition |
| A 429 stores nothing | `PartitionRouterTest.answersUnavailableIfTheRepeatOfAnUnansweredAppendIsOverloaded` | An append that may be stored gets "unavailable", not "overloaded" |
| Data comes back byte for byte | `EventApiTest.returnsDataByteForByte` | The spelling of numbers and escapes, and a repeated key |
| The Java client keeps the order of its calls, sends nothing behind an unknown result, and tails across nodes | `JavaClientTest.keepsOrderAndIsolatesBadEventsWhileResponsesAreLost`, `sendsNothingBehindAnAppendWithAnUnknownOutcome` and `movesATailToAnotherNodeWithoutAGapOrARepeat` | 498 consecutive offsets while a third of the responses are lost; one request; consecutive ids |
| `surety append` sends nothing of an invalid file, and stores a repeated file once | `OperatorCommandsIT.storesNothingOfAFileWithABadLine` and `appendsAFileOnceAndPrintsItSafely` | An empty stream; the same offsets |
| A node refuses a directory that is in use, or of another node, cluster or format | `DataDirectoryTest`, `NodeRestartTest.refusesTheDirectoryOfAnotherCluster`, `ReleasedDataDirectoryIT.refusesAnUnknownFormatVersion` | Each refusal, and its cause |
| A node listens beyond loopback only with TLS or `--allow-plaintext`, and tokens rotate and expire without a restart | `OperatorCommandsIT.refusesWhatIsNotSecure`, `AuthorizationTest.rotatesAndExpiresATokensSecret` and `reloadsTheRootTokens` | A refusal for each port; 200 and then 401 |
| An echoed secret is redacted, a missing one fails no obligation, and requests are signed | `CredentialsTest.removesAnEchoedSecretInEveryEncoding` and `pausesWhileASecretIsMissingAndThenFollowsItsRotation`, `HttpConnectorTest.signsForTheOfficialVerifier` | Four encodings; `misconfigured` without a request; the Standard Webhooks library accepts the signature |
| Hosts are evicted when idle and over the memory budget | `HostRunnerTest.evictsIdleHosts` and `evictsHostsOverTheBudget` | The number of cached hosts |
| The vendor connectors keep promise 3 | `VendorFailureScenariosIT` | One effect for each key, at mocks. No live service was called |

## The `early_expiry` objections

Runs 6 and 9 each have two outcomes that are dated before their deadlines. The provider applied none of the four. In each, a call was in doubt under
the node at -1 h. The node at +60 s then led for 2 to 3 s, with its clock past the deadline. The first node led again, got `absent`, and dated the outcome.

| Run 9 | `expires_at` | Sent, by the slow clock | The fast node led from, by its clock | Outcome, by the slow clock |
|---|---|---|---|---|
| First | 05:09:42.2 | 04:08:39.3 | 05:09:41.3 | 04:08:45.0 |
| Second | 04:08:50.6 | 04:08:39.9 | 05:09:41.3 | 04:08:44.9 |

The first deadline came from the fast clock, and had passed in real time too. The second obligation expired 5.7 s early, and those of run 6 by 6.9 s and 2.6 s.

- **The code.** Apart from an operator, only `EffectRules.advanceTime` sets the cause `deadline`, and only when the committed entry's time has reached
  `expires_at`. The withdrawal is irreversible, and has no record in the stream.
- **A reproduction**, on `10a2e81`, whose effect rules are the same. One obligation with a TTL of 300 s was in doubt under three successive leader
  processes, whose clocks libfaketime set. With -1 h, +60 s and -1 h, it expired without a resend, dated 281 s before its deadline. With all three at
  -1 h, it was resent and fulfilled.

So this is no fault of the product: wall clocks decide when an obligation expires, and [the guarantees](../docs/guarantees.md#clocks) now name this case.
The check is unchanged. A history does not show which clock withdrew an obligation, so a check that accepted these would also accept a real early expiry.

### The objections of run 16

Run 16 steps the clocks back by an hour while calls are in doubt, so it provokes this case. **The checker fails it.** A separate script,
[`classify-expiries.ts`](experiments/audit/classify-expiries.ts), then uses the driver's log of the clock offsets to bound the real time of each record.
Where a time is ambiguous, it takes the one that is worse for the product.

| Evidence | Run 16 | Rehearsal |
|---|---|---|
| The whole TTL had elapsed in real time, and a slower clock dated the outcome | 36 | 111 |
| That is not shown, but the partition committed a record dated past the deadline while the obligation was open | 2 | 3 |
| None | 0 | 0 |

As a control, the script got 6,484 obligations of the rehearsal that were fulfilled before their deadlines. It found no evidence for 6,428, so it would
report about 99% of such obligations if they had expired instead. It has had no second reader.

## Runs 22 to 24, on oversubscribed cores

The three scenarios of [runs 14 to 16](#runs-14-to-16-on-one-machine) on `0e00ea89`, with one attempt each and the driver and the checker unchanged. Runs 22 and 23 upgrade from 0.2.0.
A model that works on the system started and read them. The test suite, builds and chaos runs shared all 32 cores, at a load average of 51 to 289 with a median of about 170.

| | Run 22, `faults` | Run 23, `membership` | Run 24, `clocks` |
|---|---|---|---|
| Violations | **1,258** | **49** | **2** |
| `duplicate_effect` | 718 | 22 | 0 |
| `effect_without_fulfillment` | 174 | 3 | 0 |
| `wrong_result`; `reordered_effect` | 320; 41 | 15; 4 | 0; 0 |
| `flood`; the most requests in 1 s, of 203 allowed | 5; 270 | 5; 219 | 2; 204 |
| Events | 404,747 | 239,290 | 100,104 |
| Obligations | 1,036,373 | 604,321 | 242,042 |
| Doubts that the recorder resolved | 14 | 8 | 7 |
| Errors in a log | None | The removed node's refusal to start | None |

Every step of the schedules completed, and every obligation settled. The checks of streams, processors, timers, expiries, withdrawals, tokens and replicas had no violation.
The recorder fell behind by up to 129,000 operations, so the faults met less than the scheduled load, and some started late.

**The wrong effects were at `webhooks`, whose mock broke its contract.** It has no keys, and promises that no request takes effect after 5 s. It counts that time from its own read of the request,
so it ignores the time that a request waits in the kernel, and it applies requests whose connection is already closed.

- **Run 22.** The nodes were restarted from their disks, and the attempts of all 892 obligations were compared with the mock's log. Each has a send that ended by `call_timeout`.
  The mock read a send of each from a closed connection, and applied the first effect 5.18 to 9.42 s after the node had recorded the timeout, so over 7 s after the write.
  The node resent or expired each one at least 5,519 ms after that record. The contract requires 5,500.
- **Run 23.** Its disks were deleted before the report was read, so only the mock's log remains. It read a send of each of the 25 obligations from a closed connection, and 15 of them at least 5 s after the first lookup.
  The other 10 fit a shorter wait in the kernel followed by the mock's deliberate delay of up to 4.5 s, but **their cause is not proved**.
- The reported examples of `wrong_result` and `reordered_effect` are all at `webhooks`. A second application explains both kinds, but they were not traced one by one.

**Each `flood` followed a stall of the mocks**, of 130 to 560 ms by their own measurement, and usually hit several providers at once. In run 23, `payments` read 48 requests in the 400 ms of the stall, and 64 in the next 200 ms.
The checker excuses a stall by assuming that a request is read within four ticks of the event loop. That is false under this load: one request of run 22 was dated over 5 s after its call had ended.
The nodes' times of writing are not recorded, so **a real excess is not ruled out**. No window of 10 s exceeded its limit.

### The chaos runs beside them

`surety chaos --duration 120s` ran on the same commit, two at a time on 4 shared cores each. Vendor seeds 1 to 6 and mock seeds 1, 2, 4, 5, 6 and 8 passed.
**Mock seeds 3, 7, 9 and 10 failed with `TOO_MANY_EXPIRED`**, and had no other violation. Recoveries took up to 107 s, so a run had only 1 to 6 node faults.

| Seed | Expired outside an outage, of 5% allowed | Stalls of the mocks, s | All expiries of the Balsa half | Of those, without any send | Already overdue when recorded |
|---|---|---|---|---|---|
| 3 | 6.1% | 92 | 1,232 | 1,205 | 730 |
| 7 | 6.0% | 96 | 1,170 | 1,130 | 500 |
| 9 | 6.1% | 123 | 1,219 | 1,186 | 820 |
| 10 | 6.5% | 117 | 1,357 | 1,352 | 936 |

So the deadlines passed while events waited for a worker, or obligations for their turn. In seed 3, a restarted worker needed 3 s or more just to connect.
As controls, seeds 3, 7 and 9 ran again at a load average of about 90, and also failed, with 6.3%, 5.5% and 5.3%. Beside the last, 0.2.0 failed seed 9 with 5.02%, by its own harness, which excuses more.
Later, with shorter stalls of the mocks, seed 3 passed in a pair of simultaneous runs of one harness: 1.3% with this commit and 1.6% with the nodes and workers of 0.2.0.
The longest recoveries were 49 and 43 s. So no regression shows, but the controls do not undo the failures.
No run had idle cores.

### Controls with a higher priority

These ran once each on the same busy machine, in a scheduling group with a higher priority, so that the mocks were not starved. They test the explanation above, and do not undo the failures.

| Run | Commit | Violations |
|---|---|---|
| `membership`: 241,542 requested events and 608,907 obligations, 12 of them resolved by the recorder | `06f9d577` | 0 |
| `faults`: 407,615 requested events and 1,040,723 obligations, 20 of them resolved by the recorder | `1c6fea9e` | 0 |
| `clocks`: 102,021 requested events and 245,773 obligations, 8 of them resolved by the recorder | `e79078cb` | 0 |
| Chaos seeds 3, 7, 9 and 10 | `1c6fea9e` | 0 |

In the first run of chaos seed 3, SIGTERM made a node [log stack traces](bugs/dial-after-close-logs-stack-traces.md). That is fixed.

## Run 21, clock skew

Run 20 was repeated on `2544e91`. An author of the code started it and read the result, so it is
not an independent audit. The checker exited 0, with 0 violations in 102,238 events, 265,746
obligations and 17,488 expiries. An operator resolved 2 obligations.

## Run 20, clock skew with confirmed time

The objections above were a fault of the system, which now uses [the time that a majority confirms](confirmed-time.md). Run 20 repeats the schedule of
runs 16 and 19 on `747e3af`, once, on 6 cores of a shared machine. The author of that change started and read it.

**The checker reported no violation** in 101,872 events, 245,380 obligations, 21,398 expiries and 5,788 timers. Its checks of expiry and timers are unchanged.
An operator had to resolve 3 obligations, which blocked 276 others until then.

The driver's control changed. It required each skewed offset to appear in a `committed_at`, which was the fault itself. It now requires each node to report its
offset within 100 ms, and 20 new events to be dated by the real time. Each of those was dated between its request and its response, at all five settings.

## Runs 17 to 19, on one machine

The three scenarios of [runs 14 to 16](#runs-14-to-16-on-one-machine) on `52c2ca0`, with one attempt each. Chaos runs and the test suite used the rest of the machine.

| | Run 17, `faults` | Run 18, `membership` | Run 19, `clocks` |
|---|---|---|---|
| Violations | 0 | 0 | **46 `early_expiry`** |
| Events | 406,787 | 239,784 | 101,592 |
| Obligations | 1,038,039 | 603,966 | 245,120 |
| Doubts that the recorder resolved | 8 | 2 | 4 |

- Of the 46 objections, the TTL of 44 had elapsed in real time, and 2 were overdue by a leader's clock.
- In the throttle that stopped most appends of run 14, at least 1,700 of 2,085 events were acknowledged in each 5 s, and the node got the full penalty after 15 s.
- **The first throttle was worse than in run 14:** two periods of 5 s had 601 and 402, against at least 1,088, and the filler had 130,845 acknowledgements against 196,473.
  In the first of them, another node was stopped, so every commit needed the starved one. In the second, that node ran `10a2e81`, which disables penalties.
  Run 14 had the same conditions, and the cause of the difference was not isolated.
- Once, a node deleted a replica that had moved away during that replica's early election, and printed JRaft's `Client service is uninitialized` with a stack trace.
  The node continued. This was not fixed.
- Only nodes of `10a2e81` logged stack traces at SIGTERM.

## Runs 14 to 16, on one machine

These use [the driver of run 13](#run-13-on-one-machine), which now has three scenarios. Each had one attempt, with TLS and Balsa's peak with bursts, and chosen fault times.
Runs 15 and 16 followed each other beside run 14, on other cores but the same disk. Benchmarks and a soak test used the rest of the machine.

```sh
run="journal/experiments/audit/run.sh PREVIOUS/cli/target/surety cli/target/surety"
$run run14 0 faults         # 27 minutes, 10 cores
$run run15 10 membership    # 20 minutes, 6 cores
$run run16 10 clocks        # 9 minutes, 6 cores; exits with 1 on any early_expiry
```

| | Run 14, `faults`, 960 s | Run 15, `membership`, 570 s | Run 16, `clocks`, 240 s |
|---|---|---|---|
| Violations | 0 | 0 | **38 `early_expiry`** |
| Events | 407,320 | 241,071 | 101,988 |
| Obligations | 1,036,935 | 606,763 | 265,422 |
| Doubts that the recorder resolved | 7 | 3 | 0 |
| All settled, after the load | 39 s | 8 s | 32 s |
| Filler, written by `10a2e81` | 449 MiB | 571 MiB | None |
| Starts of a partition's leader; snapshot copies started | 454; 34 | 495; 155, for 159 moves | 148; 0 |
| Errors in a log | The full disk | The removed node's refusal to start | None |

**Run 14** has all the faults of run 13, on the same schedule.

**[Run 15](experiments/audit/membership-schedule.ts)** starts with four nodes of `10a2e81`, 16 partitions and `--replace-after 30s`. Each change must end with ready members
that hold equal shares of all replicas. All did, under load.

| Change | Fault during it |
|---|---|
| Three nodes are upgraded. One of them is drained, stopped and removed | A rotation. The removed node then boots from a copy of its disk on which it is still a voter, and must refuse to run |
| A node joins, while one member still runs `10a2e81`. That member is then upgraded | The new node loses power during the first move |
| A node is drained, and activated again | It is cut off for 6 s. All nodes then lose power during a move |
| A node is cut off until it counts as dead | It returns when the first of its replicas starts to move |
| A machine is destroyed. A new one joins at the first removed node's address, and gets replicas. The dead one is removed after `--replace-after` | None besides |
| Another node joins, at the destroyed machine's address | A second machine is destroyed during a move, and then drained and removed |

**[Run 16](experiments/audit/clock-schedule.ts)** sets the wall clock of each node and its worker with libfaketime. The providers and the recorder keep the real time.
As a control, each lasting offset must appear in a new event's `committed_at`. All did.

| Clocks | Faults meanwhile |
|---|---|
| -7 s, +7 s and 0, for 60 s | A rotation, a partition of the slow node, SIGKILL of the fast one |
| Each alternates between -1 h and 0 every 2.5 s, for 15 s | A one-way cut from the providers, during a burst |
| +60 s, -1 h and 0, for 79 s | A rotation, a pause of the slow node for 12 s, power loss on all nodes during a burst |
| -1 h, 0 and +60 s, for 15 s | None |

Four rehearsals preceded these runs, three on the code of run 13 and one on `145b636`. The two that ran to the end had no violation besides the 114 objections above.
In the first of `membership`, no filler was acknowledged under load, so it now precedes the load. The second was stopped before its check, to start the final runs.
The first of `clocks` hung and was not checked: its launching shell exited while a node was paused, and the kernel sent SIGHUP. Start a background run with `setsid`.

### What runs 14 to 16 found

None of these gave a wrong answer, and none was fixed in `36ca2d8`.

- **A node that is starved of CPU can still keep its leaders.** `5ad5ac9` moves all leaders off a node whose commits stall, but that rule never applied in run 14. In the last slow
  period, the node kept its 4 leaders and its penalty of 2, and lost its workers' connections. In three successive periods of 5 s, 5, 650 and 764 of 2,085 events were acknowledged.
  Run 13 had 25 s of this. The rule needs intervals in which every node that leads has commits, which was the first guess. The cause was [TLS handshakes](tls-handshakes.md), fixed since.
- **A penalty can last long after its cause.** A node kept its penalty of 4 for 376 s after it had its cores back.
- **Round trips of 300 and 400 ms still stop most work**, for [a cause that is now known](leader-stability.md). For each 5 s after the first, the providers with a limit got 58 to 584 calls/s at 200 ms,
  1 to 299 at 300 ms, and none at 400 ms.
- **The filler stalled other appends on `10a2e81`.** In its last 15 s, 521 of 6,255 events were acknowledged, before any node was upgraded. Run 13 had no such stall. Run 15 wrote its filler to the same disk meanwhile.
- **Appends needed about 70 s to recover from the power loss during a drain**, and leaders kept losing their quorum meanwhile. Four nodes and four workers restarted on four cores there. [The cause is that lack of CPU](cold-restart.md), and not the drain.
- **SIGTERM under load can log stack traces**, such as `Failed to register an accepted channel`, for connections that arrive during the shutdown. The exit status was still 0. These runs saw it on `10a2e81`, and a rehearsal on the code of run 13. [Fixed since](bugs/node.md#sigterm-under-load-logged-stack-traces).

### The review of the final changes

The product's changes from `a7b3bb7` to `36ca2d8` were read, with their tests. No wrong answer and no fault between versions was found. Runs 14 and 15 connected nodes with and without frame checksums, over TLS.

`66c852a` makes a rate-limited scope wait 1 s more after a failover, and three tests now allow a stall or a start that is 1 s longer. That was accepted: each also asserts the strict rate, the new bound of 1.7 s is below the
1.9 s of the shortest extended lease, and a scope without a rate limit keeps the bound of 0.7 s. No other test became less strict.

| Finding, from reading alone | State |
|---|---|
| The lease record needs proposals to keep their order across threads. The code did that, but its interface promised it only for one thread | Comment corrected |
| A step that should raise a penalty is capped by the other nodes' leader count. It lowers the penalty of a node that had stalled, is still slow and could not transfer its leaders | Open |
| Two slow intervals count as consecutive across any number of intervals without commits, and the second alone decides that the node has stalled | Open |
| Each node that leaves the healthy set restarts the wait of 1 s, so a view that changes faster than that prevents every transfer for balance | Open |

## Run 13, on one machine

This run was on `a866b69`. [The driver](experiments/audit/run.sh) gives each node and its worker a host of their own: network, pid, mount and time namespaces, an ext4 image on a loop
device, and two cores for the node. A router between the hosts drops packets by rule. The load was 960 s of Balsa's peak with bursts, over TLS. There was one
attempt, and [the fault times](experiments/audit/schedule.ts) were chosen. To repeat it, build `10a2e81` (release 0.1.0) and the current code, and run as root:

```sh
journal/experiments/audit/run.sh PREVIOUS/cli/target/surety cli/target/surety NEW_DIRECTORY 0    # 25 minutes, cores 0 to 9
```

**A power loss** stops the node, cuts its link, kills the host's processes, and boots new namespaces from a copy of the image file, which lacks the mounted file
system's dirty pages. Each run starts with a control: a synced overwrite must survive, and an unsynced overwrite and an unsynced append must be lost. It passed.
10 of the 11 disks that booted again had lost or truncated files: RocksDB's text logs, and once a snapshot download. The new pid namespace and loop device leave no
[proof that the sender has exited](sender-exit.md), as after a real reboot.

**Delay** comes from a relay of IP packets on a TUN interface, because the kernel had no netem. TCP's own estimates were within 10 ms of each round trip.

| Target | Faults, all under load |
|---|---|
| Upgrade | One node at a time, from 40 to 175 s: by SIGTERM, SIGKILL and SIGTERM. While the builds were mixed: a rotation, a partition, a slow node, and the last old node stopped for 30 s |
| Workers | One killed, two killed, all killed, and SIGTERM to all. One paused for 12 s. Each also stopped with its host, and at its upgrade |
| Nodes | Two killed at once. Pauses of 12 and 10 s. A second rotation |
| CPU | A node on one core beside 5 busy loops, for 105, 23 and 28 s. Meanwhile up to 2,500 more events/s went to streams that the checker does not read |
| Network | 10 partitions in all: 6 two-way, one-way in each direction, between two nodes only, and three-way. 2 one-way cuts to or from the providers. Round trips of 200, 300 and 400 ms, with 3 of the partitions at 300 ms |
| Power | Lost on all nodes 3 times: twice during a burst, and once with a replica 5 s behind. Lost on one node twice, once while it copied snapshots |
| Disks | Wiped, an old copy, and full for 10 s |

| Result | |
|---|---|
| Violations | 0, after the recorder resolved 3 doubts. Only the full disk caused errors in a log: that node exited, and recovered at its restart |
| Obligations | All had settled 65 s after the load, and 95 s after the last power loss |
| Starts of a partition's leader; snapshot copies | 440; 36 started |

Four rehearsals had no violation either: 840 s on `539e126`, and 960 s and twice 150 s on `a866b69`. In the one of 960 s, a wrong argument in the driver
prevented the delay, and its rereads were cut short. The short ones had only the slow round trips with partitions, and no rereads.

**What one machine leaves out.** The kernel's boot id never changes, so only `ProcessHistoryTest` shows that another boot id alone voids a proof of exit. The monotonic
clocks have different origins but one rate. A write that has reached the loop device survives without a flush, and none is torn. See also
[what only earlier runs cover](#what-only-earlier-runs-cover).

### What run 13 found

None of these gave a wrong answer. `5ad5ac9` later capped the penalty, and [the other two remain](#what-runs-14-to-16-found).

- **Leaders are unstable from a round trip of 300 ms.** The variable token lease was meant to keep calls going at 400 ms, and the documents first claimed 300 ms.
  They now say 200 ms. Each row is 24 s without another fault, with one burst and a demand of about 495 calls/s:

  | Round trip | Starts of a partition's leader | Calls/s to the providers with a limit, for each 5 s |
  |---|---|---|
  | 200 ms | 11 in the first 15 s, then none | 40, and then 323 to 530 |
  | 300 ms | 34 | 426 before the burst, and then 29 to 72 |
  | 400 ms | 27 | 0 to 27 |

  Two rehearsals agree at 400 ms. The cause was [later confirmed](leader-stability.md) to be JRaft's quorum check, which dates a follower's reply by the time of its request.
- **A node that is starved of CPU can keep its leaders.** In the last of the three slow periods, the node's workers lost their connections, but no follower
  took over its 5 partitions, and its penalty did not rise. Requests that timed out filled the recorder's slots, so for 25 s only 2 to 16% of the
  appends were acknowledged. The workers reconnected 1 s after the node had its cores back. The cause was not isolated.
- **The penalty overshoots during an upgrade.** It keeps rising while it is ignored, and its cap is the other nodes' leader count, which a restart and its own
  transfers inflate. It reached 8, and left the node without a leader until 110 s after it had its cores back. In a rehearsal, that took 162 s.

Both fixes of [run 12's review](#the-review-of-these-changes) were observed:

- With a penalty of 5 and one node of the previous release, the leaders went to 4 on each node, and none moved in the 24 s until that node's upgrade. That node had
  been stopped to raise the penalty, which cannot rise while a leader reports no load.
- After a premature decrease, the next took 120 s instead of 60. **That was in the rehearsal on `539e126`**, whose `LeaderPenalty` is the same. In run 13, the
  increase that was to cause the backoff did not happen.

### The review before run 13

`c93f9f4` to `a866b69` was read, with its tests. No wrong answer was found, and no test became less strict.

| Finding | State |
|---|---|
| `PermitLeaseRecordTest` timed the retention from the cluster's first start, so it could pass without the retention on slow cores | Fixed |
| Only a node itself lowers its recorded lease. If it is lost under a long one, each later failover of the issuer waits up to 9.1 s | Fixed in `a6762e1` |
| A write that lowers the lease can time out and commit after a later increase. A failover just then can exceed a rate limit | Fixed in `a6762e1` |

## Run 12, on one machine

`539e126` adds the [leader penalty](leader-balance.md), and lets up to 32 deliveries share a message to one worker. Three nodes (12 partitions, 3 cores each),
four workers, the recorder and the providers ran as separate processes on 16 cores, over loopback and without TLS. The load was 420 s of Balsa's peak with
bursts, and 700 MiB of filler in the first 24 s. There was one attempt, and the fault times were chosen.

| Target | Faults, all under load |
|---|---|
| Workers | One killed once, two twice, and all twice. SIGTERM to all. One paused for 12 s, and two for 10 s |
| Nodes | One killed while another was slow, then two at once, then all three. A SIGTERM. Pauses of 12, 8 and 6 s. A rotation |
| Disks | Wiped twice |
| CPU | Two nodes in turn, for 75 and 70 s, on one core beside 1, 2 and then 5 busy loops. Meanwhile about 3,800 more events/s went to streams that the checker does not read |

**It had no network partition, no mixed versions, no power loss, and so no lost unsynced write**, and none of the faults that [only earlier runs cover](#what-only-earlier-runs-cover).

| Result | |
|---|---|
| Violations | 0, after the recorder resolved 2 doubts. No node or worker logged an error |
| Events | 178,975 |
| Appends | 169,002 acknowledged, 4,174 of them after a retry; 335 without an answer |
| Reads | 68,759, and 131,113 tailed records; 31,965 streams at the end; 95,895 rereads, with each node stopped in turn |
| Obligations | 410,838 fulfilled, 27,362 expired, 6,259 failed. All had settled within 6 s of the end of the load |
| Arrivals at a provider with a limit | At most 201 in a second, and 1,612 in 10 s |
| Starts of a partition's leader; snapshot copies | 199; 24 started |

**A penalty moved leaders under load, on one of the two slow nodes.** Neither raised its penalty before there were 5 busy loops.

- The first went to 2, at a commit time of 61 ms, and transferred a leader 0.2 s later. It went to 4 after another node was killed, and was left with 2 of
  the 12 leaders. With its cores back, it fell to 3 and then 2, and took one leader back.
- The second went to 1, which moved nothing before it was paused 6 s later. The step is computed from the other nodes' leader counts without their
  penalties, and the first node then had 3 leaders and a penalty of 2. That delays a transfer by one step, 10 s.

The run does not count how many deliveries shared a message.

### The review of these changes

`f66d6f8` to `539e126` was read, and no wrong answer was found. The counts below come from a model of the penalty and the policy, with 3 nodes and
constant speeds, and not from the product. The run is too short to show the backoff, and had no mixed versions: only unit tests covered the two fixes before run 13.

| Finding at `93b9338` | At `539e126` |
|---|---|
| The penalty could rise and fall without end, and each cycle moved the same partition: 103 times an hour under constant load, with no term over 80 s. Each new leader restarts the wait for `max_sender_pause`, so a destroyed machine's doubts in that partition would never have ended | The wait before a decrease doubles: 11 transfers in the first hour, and a term of 28 min. Such a doubt can still last about 26 min instead of 10, and a restart of the slow node resets the backoff |
| A node of an earlier version ignores a penalty, and would have returned each leader once a second | Penalties count only while every reachable node reports one |
| No test covered the gossip of the penalty, the sampling of loads, one condition for a decrease, or the byte credit of a shared message | Each has a test. A later one feeds the leader count back into the penalty |
| 32 streams that become ready together run on one worker while others are idle, which delays a processor that needs much CPU time | Unchanged. The audit did not measure it |

## What run 11 found

No wrong answer, and no node logged an error. `b49eb52` runs the replicas that a node does not normally lead on standby event loops, each with its
own provider connections. The run used them: of the 575,873 sends whose key was applied, 218,193 came from a node other than the partition's
preferred leader, and from all 24 such replicas.

The change was read. A partition still has one thread for the life of the process, its provider gateway belongs to that thread, and a clean stop is
recorded only after the loops of both sets have closed. The objections are to its maintenance, not to its results:

- **Loops are assigned once, from the first metadata that a process sees.** A node that joins has no replicas then, and spreads all partitions over both
  sets. After a change of placement, preferred leaders and other replicas can share a loop until the node restarts. The description of `--threads` in
  that commit states no such exception.
- **No test asserts that the standby loops have threads of their own.** `FlowControlTest.runsEachEventLoopOnItsOwnThread` sees only the primary loops, and
  `EventLoopsTest` uses null contexts. That rests on Vert.x's round robin, which already caused [one bug](bugs/scale.md). In the run, all four threads of each node used CPU.
- `NodeContext.eventLoops` is documented as "one context for each event loop", and `NodeOptions.eventLoopCount` reads as the total. Both now mean the primary loops only.

## What runs 8 to 10 found

None of these gave a wrong answer.

- **One stalled commit caused a burst**, in the first version of the growing permit limit, which divided two moving averages. In virtual time, a provider
  that takes 100 ms got 4,080 concurrent calls after a stall of 1 s. One slow first commit gave 4,096, because both averages started at 0. Refusing permits
  while 1,024 calls were in flight still gave 2,062 to 4,096. Moving the limit by an eighth of a permit for each call gives at most 1,132. Fixed before run 8.
- **Providers with a rate limit need a fast network between the nodes.** A token is valid for 400 ms from the start of the issuer's confirmation of
  its leadership, and both that and the token's delivery take a round trip. Appends and the provider without a limit continued. The earlier build also
  made no calls at 400 ms. Each figure is one sample of 25 s, or about 10 s at 400 ms, with a demand of 415 effects/s:

  | Round trip | Calls/s for each provider, of 200 | Effects/s | Backlog |
  |---|---|---|---|
  | 50 ms | 110 | 483 | drained |
  | 100 ms | 144 | 628 | shrank |
  | 150 ms | 51 | 219 | grew |
  | 200 ms | 24 | 106 | grew |
  | 400 ms | not counted | under 1 | grew |

- **The permit limit does not strictly bound the doubts.** 4,253 obligations were in doubt after one node lost power at a round trip of 400 ms. A permit
  ends before its outcome commits. The cause of that count was not isolated.

The product's changes from `10a2e81` to `2bc6c33` were read, and no other fault was found. `uncache_aggressiveness` was compared with the source of
RocksDB 11.13, while the build uses 11.8.1. It only erases cache entries, does no I/O, and is off while a database closes. It stops at the first index
partition that is not cached, so some blocks of deleted files can remain.

## What runs 5 to 7 found

- **Revoking a new token on another node answered 404**, and left it valid. Fixed before run 5; see [the bugs](bugs/audit.md).
- **Each new leader starts the wait for a lapse again.** During a rotation, doubts at the provider without keys or deadlines stayed open until it
  ended, for up to 35 s instead of 5.5 s. The same applies to `max_sender_pause`. The effect protocol did not say so, and dated that
  wait from the end of the send lease. Corrected.
- The longest doubt lasted 81 s, at the provider with `enforces_deadline`. It began while a clock was 60 s ahead, as in the third case below.

## What the runs cannot show

- A power loss here keeps the kernel running, so the next process proves that the old one has exited. After a real one, calls in flight to a
  provider without keys or deadlines wait `max_sender_pause`. Only the destroyed machines took that path. No block is ever half written.
- An expiry is checked against the nodes' clocks. One that a skewed clock makes early in real time passes.
- The recorder keeps at most 96 requests in flight to a node, so a leader that is cut off gets few reads in which to be stale.
- A reread compares records, states and one event id for each stream. A follower's other indexes are checked only by leading under load.
- The load is Balsa's peak, a small part of the cluster's capacity, for under 15 minutes. Sustained overload is not covered, and most fault times were chosen, not drawn.
- The runs prove at most 1,745 permits on one node. Only a unit test is known to reach 4,096. The upgrade ran without TLS, and no downgrade was tried.

## What runs 1 to 4 found

None gave a wrong answer. Three cases stall a lane for much longer than the documents led a reader to expect; the documents now say so.

- **A rejection after an unanswered call, at a provider with only keys.** Nothing can prove that the first request had no effect, so the
  lane stays blocked for `doubt_timeout`, 24 hours. In run 2, 146 obligations waited behind two of these. The protocol is right, and it
  needs a person: about one in 20,000 obligations of that provider here. The recorder now acts as that person, for this case only.
- **The same, but overdue before the rejection.** The first withdrawal keeps its cause, so R6 resends the rejected request every 5 s until
  the key window closes: 121 requests in 7 minutes in run 3. A rejection now replaces the cause `deadline`, which stops that.
- **A clock that is ahead, with `enforces_deadline`.** The not-after time comes from the node's clock, so an unanswered call stays in doubt
  for as long as the clock was ahead, also after the clock is corrected. Two obligations in run 2 would have waited an hour. Taking the
  not-after time from the provider's clock would remove this.

## What the first reading found

Read against the documents: the effect and evidence rules, the state machine, the reconciler, the dispatcher, the write-ahead log and its
recovery, the disk check, the message gate, snapshots, the RocksDB store, the router, the HTTP gateway and the vendor connectors. JRaft's
and the vendors' own sources were not compared line by line.

- A 429 could follow a stored append. Fixed; see `bugs/audit.md`.
- `docs/guarantees.md` said that only `key_retention` rests on wall clocks. The Slack lookup does too. Corrected.
- A node that answers under a known id with a new boot id counts as proof that the old process has stopped. That is false if an operator
  replaces a machine that is only suspended. A duplicate then needs a provider without keys or deadlines, and a suspension between the
  lease check and the write. Later reproduced in the simulation and fixed; see `sender-exit.md`.

## The audit's own mistakes

- The first attempt at run 1 was abandoned after a minute: a thousand TLS handshakes per node saturated the recorder. It now keeps 96
  requests in flight per node, and queues the rest.
- Run 1 reported one `early_expiry`. The TTL was 148 ms and the provider saw the abort 2 s after the send, but the node's clock had stepped
  back 7 s in between, so the outcome's time was before the deadline. The check now also accepts proof from the provider's clock. The
  change had a second reader, and the same history passes.
- The first checker treated every operator action as a violation, which is stricter than the guarantees for the first two cases above.
- The rehearsal reported 91 `unrequested_withdrawal`. The new check dated a commit by its first obligation, but the outcome of a processor's
  cancel is one record earlier in the same commit. It now accepts exactly that offset, for that obligation. The change had a second reader,
  and the same history passes.
- The first way to compare replicas was a forced recovery of each node alone, and the mutant of the followers passed it: a forced recovery
  rebuilds the database from the snapshot and the log. Hence the three rereads with a node stopped.
- Run 6 was to make a cut-off follower fall behind the retained log. The filler slowed down without that node, so the follower caught up from the log.
- Run 10's final read stalled until the destroyed machine was replaced, because the recorder kept sending a third of its requests there.
