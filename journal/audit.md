# The audit

The harness and its checker were written together with the system, so they can share its blind spots. [`audit/`](../audit/README.md) is a
second recorder, two processors, five providers and a checker, written from the documents by two models that wrote none of the system: one
made runs 1 to 4, and the other reviewed and extended its work and made runs 5 to 7. It ran on separate machines, where a power loss really
drops unsynced writes. The code was also read: see [replication and storage](audit-replication.md),
[connectors, gateway and scheduler](audit-connectors.md), and [the maintainer's review](maintainer-review.md).

**On the final product code, `5d1efc6`, the checker found no violation** in 259,608 events under every fault of run 7. One obligation needed
an operator. Runs 5 and 6 are on `05edb89`, which lacks only a log filter. Run 6 has two objections, [explained below](#what-runs-5-to-7-found).

## Setup

Three virtual machines of 4 cores, each with one node (12 partitions, no start-up cache) and one worker. A fourth ran the recorder and the
providers, and was never powered off. A fifth joined the cluster in runs 6 and 7. The load is 417 events/s, Zipf over 60,000 streams, to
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

Runs 5 to 7 start with 700 MiB of filler events, so that an empty or old disk catches up from snapshots. The filler ends early, because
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
| 7, TLS, 620 s | `5d1efc6` | See the next table | 259,608 | 0, after the recorder resolved 1 doubt |

A rehearsal of 200 s on `26f7c69` found a bug in token revocation and one in a new check. No later run was discarded.

| Run 7 | Faults |
|---|---|
| Processes | All workers killed 3 times, a worker paused for 12 s, a machine paused for 18 s, 2 nodes killed at once, a SIGTERM, 3 rotations. The three permanent nodes logged 325 starts of a partition's leader |
| Network | 5 partitions: two-way, one-way in each direction, between two nodes only, and three-way. 3 one-way cuts to or from the providers. 2% loss with reordering and duplicates |
| Power | Lost on all nodes 3 times: with one replica lagging, after which a second returned with an old copy and the only complete one 8 s later; with disks at 150 operations/s; and again 2 s after they were ready. Lost on one node twice: while it rebuilt a wiped disk, and while it joined |
| Disks | Wiped, an old copy, full, 2 corrupt log segments, all 87 table files of a running node corrupt. 59 snapshot copies |
| Clocks | -1 h on one node and +60 s on another, for 26 s, during a rotation |
| Membership | A fourth node joined. Another was drained to no replica and activated again. The fourth machine was then destroyed with calls in flight, and drained. It was removed after the load |

**Can these runs fail?** With the log's `fdatasync` removed, one power loss on all nodes lost committed entries: two nodes exited with
"A new entry has index 7, but partition-5 has applied 214" or the like, and the cluster did not come back. With followers that alter a target's
name in one of 1,000 installed values, a run of 30 s passed every other check, and one reread with a node stopped reported 11 streams.
`audit/test/` feeds the checker each kind of violation.

## Promises that the runs check

The promises are those of the design, the README and `docs/`. Every row is of run 7, on the final code, under all of its faults.
Everything had settled 7 s after the load ended.

| Promise | Check | Operations | Result |
|---|---|---|---|
| 1. An acknowledged event is never lost, also with one destroyed disk or a power loss on every machine | Each acknowledged id is at its acknowledged offset in the final read, with its data | 244,904 acknowledged appends, 14,185 of them after a retry | Held |
| Offsets have no gaps, a batch is atomic, a repeat gets the first offset, other content gets 409, and nothing unsent or refused is stored | `check-streams.ts` | The same, 1,119 appends without an answer, and 437 refused conditional appends. No other append was only refused | Held |
| `expected_offset` stores at that offset or not at all | `ignored_condition`, `refused_event_stored` | 1,689 acknowledged, 437 refused, 23 without an answer | Held |
| One total order; appends and reads are linearizable | No operation sees a shorter stream than one that had ended before it started. Every record read equals the final one | 98,762 reads on random nodes; 38,354 streams read at the end | Held |
| The replicas agree | `diverged_replica`: records and both processors' states equal the final read, after a repeat of the first append | 230,124 rereads. 24 of the 36 replicas led for a whole pass as they were, and all 36 after a rebuild from their own snapshot and log | Held |
| A live tail resumes without a gap or a repeat | Consecutive offsets up to the stream's end, equal to the final read | 192,386 records on 8 tails, each reconnected at least every 10 s | Held |
| Every processor sees that order, outcomes included, and nothing is skipped | The observer's hashes equal those of the final records | 259,608 events, 12,833 emitted events, 272,664 outcomes | Held |
| Exactly one call commits, atomically; SIGKILL of a worker is safe, and parks nothing | The obligations and emitted events are exactly the events', in order, numbered from the processor's state, which never goes back. There is no record of another type | The same; 11,029 state reads | Held |
| A timer is durable, fires once and not early, and not after it was replaced or cancelled | `check-processors.ts` replays the commits, and compares the processor's count | 15,336 fired timers | Held |
| 2. Exactly one recorded outcome | One outcome each, none `outcome_unknown`; `failed` only after a refusal, cause `deadline` only after the deadline | 272,664 obligations | Held. 1 needed an operator, as documented |
| 3. A fulfilled effect is observed once, any other never; a key belongs to one obligation | The providers' log by key, with body and result, kept for at least 16 s after the last outcome | 256,546 fulfilled, 12,203 expired, 3,915 failed; 262,971 sends, 34,347 lookups, 82 aborts | Held |
| A supersede or cancel withdraws its obligation and no other, and an operator's is recorded | `check-withdrawals.ts`: each such outcome has its request, and one withdrawn behind the head of its lane is never sent | 1,449 superseded, 749 cancelled; 453 acknowledged cancels by the operator | Held |
| 4. Effects of a lane are in order | The provider's own sequence numbers | 256,546 effects | Held |
| 5. A stream without a leader never acknowledges and loses an append | As promise 1 | Every partition, pause and power loss | Held |
| An ambiguous timeout ends in no duplicate and no loss | As promises 2 and 3 | 1% of calls, and those in flight at each fault | Held |
| A recovery does not flood providers | At most 300 arrivals in any second and 2,100 in any 10 s | 3 full restarts and 2 other outages, each followed by a backlog | Held: at most 203 and 1,951 at a limit of 200/s. It was 209 to 221 a second before permits counted from the write |
| A destroyed machine's calls wait `max_sender_pause`, and block only their lanes | The providers' log, read apart from the checker | 9 attempts at the provider without keys or deadlines | Held: resent or expired 55 s after the first lookup, which is the lease, the pause, the lifetime and the lag |
| A token appends only within its scope and prefix, and not after its revocation | `accepted_token`, `phantom_event` | 2,274 appends: 2,087 got 401 or 403, the others 503 or no answer | Held |
| A full restart, and a wiped, old, full or corrupt disk, need only the usual command; members change under load | Every node becomes ready, by its log and `cluster status` | The faults above | Held. Nodes were ready 6 to 8 s after the last one started, and a disk that needed snapshots within 30 s |
| Appends and effects continue during a deploy, and while a majority is connected | The counts for each 5 s, read apart from the checker | The faults above | Held. Appends stopped only without a majority, or while a restarted node waited for a stopped one, as documented |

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

## What runs 5 to 7 found

- **Revoking a new token on another node answered 404**, and left it valid. Fixed before run 5; see [the bugs](bugs/audit.md).
- **Run 6: two outcomes are dated before their deadlines**, by 6.9 s and 2.6 s. The node at -1 h committed both events, and their calls were in
  doubt. The node at +60 s then led for 3 s, and by its clock the deadlines were an hour past. The first node led again, got `absent`, and
  dated the outcomes. The logs show those leaders, and one stream has a record with the second node's time between the obligation and its
  outcome. That this node withdrew them is *inferred*, because a withdrawal has no record. The provider applied neither, and the guarantees
  say that wall clocks decide when an obligation expires. The check was not changed. Run 7 had the same clocks and no such case.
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
- The load is Balsa's peak, a small part of the cluster's capacity, for 10 minutes. Overload is not covered, and the fault times were chosen, not drawn.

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
