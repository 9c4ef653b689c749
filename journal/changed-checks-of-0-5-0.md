# A second reading of the checks that 0.5.0 changed

A second reader (a model) wrote none of these changes, and compared each existing test, checker, mutant, audit check and script with release 0.4.0. The reading ends at 1e0e1412. A verdict without a run comes from the diff and the manual. The audits and the scripts were not run.

## Two bugs

**A rerun can charge an amount twice without an override.** The invoicing workload found that in seeds 1024000066 and 1024000093, and was then changed so that both versions take a carried amount at the same events. That is looser, and no rule justifies it: the manual says what the rebuilt state is, but not that it can repeat an effect. With that one condition reverted, 1 of the 200 seeds from 1024000000 fails (1024000093). `RerunStateTest.chargesAFeeOnceAfterARerun` shows it, and [it is fixed](bugs/rerun-rebuild-restores-a-charged-amount.md). The rerun refuses three events, accepts the fourth, and its rebuild restores a pending fee that the third has already charged. Without the rerun, the same deploy charges the fee once.

**An upgrade can lose the output of a waiting event.** Seed 9000000369 fails with "event is lost by a commit", and passes without `HeadUpdater.recordBacklogTypes`, which is new in this release. An event of a declared type waits for a worker. Before feature version 4, a version that never runs drops the type. After it, another version declares the type again. `AddedTypes` knows only the declarations that were replaced under version 4, so it takes the type for an added one, and the event never has a first run. `UpgradeBacklogTest.runsTheEventAcrossAnUpgrade` shows it, and [it is fixed](bugs/upgrade-omits-a-waiting-event-of-a-dropped-type.md). The same steps pass under version 3 alone and under version 4 alone. No changed check hid this: the seed was 1 of 340 with an upgrade that ran for the next section.

## Looser without a sufficient reason

| Check | Change | Verdict |
|---|---|---|
| The invoicing workload | See above | **Strict again** in the seeds from 1024000000. The changed workload finds other faults of reruns, and stays in those from 1024500000 |
| `RerunChecker.Receipt.EITHER` | A state could lack any outcome that was replaced before feature version 4 | That included outcomes which the follower had already received. **Strict again:** those are required. None of those 340 seeds violates it, and 140 of them had 287 such outcomes |
| The audit's `is_observer_head` | An observer may lack any replaced outcome | The manual omits only those that it had not received. The audit has no record of that, so it would miss a rebuild that drops a received one, and its self-test has no such case. The simulation and `LaterOutputTest` check the exact rule. Unchanged |
| Mutant `EVICT_BEFORE_THE_LAST_CALL` | `LaneEvictionTest` detects it, instead of two seeds | That test restates the mutated condition, so nothing shows that the condition protects an outcome. Four schedules of permits, slow calls and new lanes, each with 12 and 40 jobs, were tried for a better detector; those with a small cache did not detect the mutant. Unchanged |

## Looser, and justified by a documented rule

| Check | Change | Rule, and what is left |
|---|---|---|
| `SimulatedProvider`, R4 | A send has lapsed once its enforced deadline has passed | The provider refuses it from then on. Of seeds 0 to 199, the old model rejects only 149, whose abort came 5 s after the deadline |
| `SimulatedProvider`, R4 | An abort is allowed after a proxy's 2xx, also with a lookup and `request_lifetime` | No lookup proves absence then. The conditions on the attempt's age still apply. The allowance remains after the provider has confirmed the work, which is wider than the rule |
| Simulated operators, the audits `ledger` and `lifecycle`, `RerunTest`, `BadDeployTest`, `DeployTest` | Reruns pass `later_output`, and the simulation also `predates_upgrade` | That is the behaviour of 0.4.0, under the same checks. The invoicing seeds and the audit `orders` pass no override. The new `rerun_after_later_output` has no self-test case |
| `SimulatedRestoreOperator`, `RestoreDecisionTest` | Resubmits pass `includes_overtaken` | Also the behaviour of 0.4.0. Without it, the seeds end with unsettled work, because this operator has no other step for it. So no seed checks the refusal `overtaken` |
| `SimulatedRollouts` | A rollback or its undo may change a pinned registration | Only to a version below the canary's |
| `RebuildChecker`, the audit's parks | A park for dropped fields is allowed | The simulation models the dropped paths. The audit requires the rerun of a skip, and has two self-test cases |
| `SchedulingChecks.checkHangs` | A bound on timed-out calls may replace `endangers_worker` | The worker protocol allows it. The check does not measure the delay that has to double |
| The audit's `resent_after_deadline`, changed after this reading | With a lookup and keys, a resend after the deadline is allowed if an earlier send got a 2xx that proves nothing | R6, which [now applies there](bugs/overdue-obligation-is-not-finished-after-an-unconfirmed-reply.md). One run met the case. It stays forbidden under `wait` and with an abort. Another reader (a model) found that the first edit also excused contracts without keys, and accepted the other two late changes |
| `workers__minimal_worker_from_the_specification`, changed after this reading | Its worker accepts a feature version of at least 3, instead of exactly 3 | The worker protocol has always said "at least" |
| `MixedCodeTest` | Asserts the reason instead of the error's text | The reason now has two texts |
| `leads__backup_from_before_the_archive_leaves_it_complete`, `replicas__forced_recovery_of_five_nodes_cannot_be_undone` | The operator takes a new step if the manual has it | The assertions are unchanged, but they now test a procedure. An operator who omits the step is not covered |
| `connectors__sign_in_page_blocks_a_keyless_lane` | Declares `never_queues` | Without that option the lane still waits for `doubt_timeout`, as the guarantees now say. The original case is not fixed |

## As strict, or stricter

| Check | Reason |
|---|---|
| `ErasureSimulationTest` | The first 40 seeds always run, a violation in any seed fails the test, and the same four cases are required. Further seeds only add coverage |
| `wait_for_start` of the scripts (9503ac6a) | It still requires one moment at which all nodes are ready, and now also that none has exited. The second sample tested no promise |
| `ArchiveSimulationTest`, seed 800033027 | It no longer reaches its open bug. `LaneCacheTest` has a directed test that is expected to fail, and the seed still runs |
| `DeployChecker`, `RestoreChecker`, `Explorer`, `ProviderModel`, `ArchiveSimulation` | Each checks more: added types in a backlog, the outcomes of copies, progress, marked replies, an incomplete fence |
| `FinalChecker`, the keys of `RerunChecker` | From feature version 4, exactly one hash is accepted. A run belongs to a processor and an event, as the promise does |
| Mutant `CHANGED_STATE_COUNTS_AS_REPRODUCED`, changed after this reading | The new park for dropped keys also catches its old test's case, so the mutant survived. Its detector is now the existing test in which only a scalar changes |
| The other mutants | Only their patterns follow the source |
| `CleanupTest`, `ResolutionTest`, `RetentionTest`, `ImportedTimerTest`, `ArchiveBarrierTest`, `WaitTest`, `StateChecks`, and the other changes of `RerunTest`, `DeployTest` and `RestoreDecisionTest` | Exact expectations or setups for a changed rule |
| The tests of connectors, JSON, the CLI and upgrades | New cases, or fixtures with new fields. The oversized reply and the refused surrogate each have a replacement |
| `RestoreProcedure`, `DemoDisaster`, `PlatformCheck` | They follow the manual's new order, and the example's new events |

The audits `lifecycle` and `orders` now take the manual's new step after a restore, `recovery confirm-deploys`. Without it, `lifecycle` reported `unfinished_trim`. No check was changed.

## The checks that changed with the speed work and the last fixes

Another second reader (a model), who wrote none of these changes, compared 4039806d with ef846239. Only the runs that a row names were made.

| Check | Change | Verdict |
|---|---|---|
| `TaskBudgetTest.boundsTheLargeHeadsThatOneEntryRewrites` | It ran only at feature version 3, because a head of version 4 omits its 150 keys | Nothing checked the bound in the current format. **Strict again:** it also runs at version 4, with values that stay in the head and the same limit in bytes. The largest entries have 41 commands for heads of 27.6 kB, and 77 for heads of 16.7 kB |
| Mutants `REMOVED_ACCOUNT_STAYS_STORED` and `PIN_FOLLOWS_A_CHANGED_ACCOUNT` | Their patterns follow the source | They reached only the storage of version 3 and of small changes. **Strict again:** `REMOVED_CHUNK_STAYS_STORED` and `PIN_FOLLOWS_A_LARGE_CHANGE` cover the new forms |
| Three tests of `OverloadTest` | Their loads or limits rose by the factor 1.41, by which the admission window grows at their commit time. No limit of latency changed | All three fail in their old form. Two expect the former capacity. `keepsTheQueueShortOnceTheBacklogOfADeployHasDrained` exceeds its 1.5 s at the old load of 400 appends a round, with 2.1 s. That is no regression: 4039806d also waits 2.1 to 2.2 s at the same share of its capacity (280), and both wait 1.2 s at the share that the test has always had. **As strict.** No test covers the longer wait of a slight overload |
| `TaskBudgetTest.readsFewLargeHeads…` | Version 4 stores one large value for each processor | With the old keys it reads no head at all, so the change keeps the test meaningful. As strict |
| The chaos fault `REENABLE_ARCHIVE` | It disables with `without_store` | The same steps as before, so as strict. No fault run covers the new default, which waits for the store |
| `ArchiveRestoreTest` and the two scripts of disk images | The expected failure of a disable during an outage is replaced. Four tests and the scripts pass `without_store` | **Looser, by a documented assumption.** The default is now refused until the store has the mark, and a test asserts that. The old case remains under `--without-store`, without a test that is expected to fail |
| `BadDeployTest`, `BadDeployIT`, `MixedCodeTest`, the audits `ledger` and `lifecycle`, the simulated operators | Reruns also pass `earlier_output` | The former behaviour under the same checks. The first two also assert the refusal |
| `RerunSimulationTest.chargesNoOrderTwiceThroughAState` | Its seeds moved to 1024500000, with that override | Its limit is the same. The former seeds run the stricter workload without an override in a new test, which requires only one rerun. Stricter together |
| `SimulatedArchive.checkLease` | It allows 15 s instead of 5 s | Only once the archive has the record from which a restore learns of the long lease. Looser, by that rule |
| `ProviderReachTest` | A call that is not sent after its permit has started accuses no node | The gateway starts a permit only on an open connection. The refused connection keeps its limit of 2.5 s, and the outage its 60 rounds. As strict |
| `values__python_bytes_stored_by_0_4_0_park_their_stream` | It accepts an error that names `SURETY_BYTES_ENCODING`, and takes that step | **Looser, by an upgrade step.** The stream still parks if the operator omits the step. The final assertion is unchanged |
| `recovery__processor_of_lost_deploy_skips_new_events`, `recovery__chain_of_withheld_work_blocks_its_lane_for_a_day`, the restores of the harness and the audits | The operator takes a new step | The assertions are unchanged |
| The Python and TypeScript tests of identities | The case that expected a lost field now expects a failure | Stricter |
| `HeadCacheTest`, `StoredAccountsTest`, `HealthTrackerTest`, `SimulatedSnapshots`, the expected failures that now pass | More cases and inputs | Stricter. `StoredAccountsTest` has 70 rounds at version 3 instead of 180, and 110 at version 4 |
| `EventLoopsTest`, `LargeStateMessagesTest`, `ChangeSenderTest`, `SnapshotLoadTest`, `SendLeaseTest`, `JsonSyntaxTest`, the other mutants | Exact expectations of a changed rule, or a changed signature | As strict |
| The benchmarks and their checker | `deploy-processors` is new, and `gray-failure` has another fault | The workloads and targets of the other scenarios are unchanged. The added fault changes what a default run of `gray-failure` measures |

The reading of the changes for speed found [one bug](bugs/fetched-metadata-lacks-the-peers-status.md), which loses no data. Its other suspicions are in [the open leads](open-leads.md#leads-after-the-speed-work-of-050).
