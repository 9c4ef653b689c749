# Evidence that the wrong answers of 0.3.0 are gone

Each of the 14 known issues of rank 1 in the README of 0.3.0, and each of nine further wrong answers (W1 to W9), needs a test that fails on `a5a306fe` and passes now.
Most of today's tests use new API and do not compile there. So a model that wrote none of the fixes compared the scenarios, and ran each on both builds.

## Method
[A patch](experiments/wrong-answers-on-0-3-0.patch) for `a5a306fe` removes its `@ExpectedToFail` annotations and adds tests. In the table, *old* is a test that was expected to fail there, and *port* is today's scenario
in the API of 0.3.0. Every message is from a run of that patch. Every test in the second column was run and passed, and `bin/test` selects its class.

| Item | Test now | On 0.3.0 | Failure |
|---|---|---|---|
| 1. A restored timer repeats a lost event's work | `RestorePolicyTest.timerDoesNotRepeatTheEffectOfALostEventThatCancelledIt` | Old, in `ForgottenHistoryTest` | Keys: `Expected size: 1 but was: 2` |
| 2. Images start without `--restore` | `UnprovedStartTest.pausesTheProvidersAfterARebootOfAllNodesUntilAResume`, `UnconfirmedDisksTest` | Port of the first. Old `imagesThatStart*` | `[after a reboot] Expecting value to be true but was false`. Sends: `Expecting empty but was: ["t"]` |
| 3. A lost resubmit or rerun | `RestorePolicyTest.restoredOriginalDoesNotRepeatTheEffectOfALostResubmit`, `retryDoesNotRepeatTheEffectOfALostRerun` | Old `restoredOriginal*` and `retryByTheSameVersion*` | Keys, in both: `Expected size: 1 but was: 2` |
| 4. A resubmit after a second restore | `RestoreDecisionTest.resubmitOfAnUnknownOutcomeDoesNotRepeatACopyThatASecondRestoreLost` | Old, in `ForgottenRerunTest` | Keys: `Expected size: 1 but was: 2` |
| 5. A secret that was replaced and put back | `RestorePolicyTest.secretThatWasReplacedJustBeforeTheBackupAndPutBackGetsNoSend` | Old, in `ForgottenCredentialsTest` | Still open: `Expecting value to be true but was false` |
| 6. A plain SSE client after a restore | `RecoveryHistoryTest.plainEventStreamGetsAConflictIfTheStreamHasGrownBack`, `tailIdResumesOnlyAfterTheRecordThatItIdentifies` | Old, the same code as the first | `expected: 409 but was: 200` |
| 7. A rollback to a forgotten build | `TimerOwnershipTest.protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow`, case `restore` | Old, in `MixedCodeTest` | `rolled_back`: `Expecting value to be true but was false` |
| 8. A late record reverses two builds | The same, case `late record` | Old, and port | Order `[2L, 1L]`, not `[1L, 2L]`. `rolled_back` is false |
| 9. A missed rolling deploy | The same, case `missed rolling deploy` | Old, and port | The same two failures |
| 10. Simulated deploys reverse builds | The same, cases `restarted worker` and `missed rolling deploy`. `SimulationTest.needsNoOrderOfBuilds` | Port. Old `BuildOrderSimulationTest` | `rolled_back` is false. `seed 25476: older build counts as newer` |
| 11. A bare 202 | `HttpConnectorTest.takesNoBareAcceptanceForAFinishedEffect` | Old, the same name | `"APPLIED" not to be equal to: "APPLIED"` |
| 12. An omitted empty string or list | `OmittedValueTest.keepsAnEmptyStringOrList` | Old `keepsOrRefuses*` | `note=null, scopes=null`, not `note=, scopes=[]` |
| 13. An initial value that changes | `OmittedValueTest.keepsAnInitialValueThatDependsOnTheDate` | Old, the same code | `expected: 2027-01-01 but was: 2027-01-02` |
| 14. A missing primitive object id | `ZeroInStateTest.refusesAMissingObjectId` | Old, the same name | `Expecting code to raise a throwable` |
| W1. A field is added, reverted and restored | `RollbackStateTest.revertWithoutADeclarationWaitsAndChargesOneFee` | Port | `["fee", "fee"]`, not `["fee"]` |
| W2. The next invoice inherits `paid` | `RollbackStateTest.nextInvoiceIsNotPaidAfterARollback` | Port | `NewInvoice[number=8, paid=true]` |
| W3. Another build's timer | `RollbackTimerTest.waitsForABuildThatDeclaresTheTimer`, `TimerOwnershipTest.parksAtATimerOfAnotherBuildWhateverItsVersion` | Port | `Expecting empty but was: ["charge"]` |
| W4. A rebuild prices old usage again | The test kit's `StateVersionTest.refusesAHigherStateVersionWithoutADeclaration`, `migratesEachStoredStateOnceWithoutItsHistory` | Port | `Optional[2500]`, not `1000L` |
| W5. A 200 that reports a failure | `HttpConnectorTest.takesOnlyTheDeclaredReplyForASuccess` | Port | `"APPLIED"` for all three bodies |
| W6. A provider forgets while lookups fail | `ReplyDeclarationsTest.failedLookupsDoNotExtendTheLookupRetention`, `absentCountsOnlyWithinTheLookupRetention` | Port | `[send count] expected: 1L but was: 2L` |
| W7. A dropped payload field | `VendorConnectorsTest.refusesAnUnknownFieldUnlessAnOpenAttemptMayHaveDroppedIt` | Port | The request is sent without `thread_ts`, `blocks`, `reviewers` or `env` |
| W8. A restart removes accounts | `ProviderUpdaterTest.aChangedRateLimitKeepsTheAccountsAndKeysThatAnOperatorApplied` | Port | `[after the restart] expected: 1002 but was: 2` |
| W9. A finding reaches nobody | `LaterFindingTest.reportsEachChangeOnceToEveryReaderOfAnEarlierResult`, `onlyADismissalTakesAnUnknownOutcomeOffTheListWithoutAFinding`, `FindingTest` | Port of the first two | `[fulfilled feed entries] expected: 1 but was: 0`. `[worklist size] expected: 1L but was: 0L` |

## What the comparison found
- **Item 10's seeds draw other deploys today,** so its 14 seeds were traced on 0.3.0, by printing each deploy and each command that lists builds. All fail there, and all have one cause:
  a partition's log got the workers' report of the newer build before that of the older one, and both before the configuration with the true order. 0.3.0 never reordered builds that it knew.
  In 9 seeds, among them 25476, the reported worker of the older build had started again after the newer one's. That is the case `restarted worker`. In the other 5, the reports arrived out of order, which is item 9.
- **Item 2 is closed only for images at feature version 3.** Older images still start without the pause, as [the guarantees](../docs/guarantees.md) say. Its two tests meet at a flag in the configuration: neither starts a real image and counts effects.
- **Items 7 to 9** test a worker of 0.3.0, which needs `rolled_back`. A new worker uses no order, and `RollbackStateTest` covers it with builds of one version. Item 7 also named a build from before feature version 2
  and one that 8 others follow. Neither release's test in the table has those histories.
- **W6's test withheld permits,** so no lookup failed. `failedLookupsDoNotExtendTheLookupRetention` was added for the stated trigger, and passed at once.
- **The tests of items 1, 3, 4 and 5 depend on the recovery rule.** When their fixture does not count the recovery, all seven cases fail.

## Removed mechanisms
Outside the journal, no file names `BuildRecorder`, `NewerTimerRun`, `SourceStates`, `BuildOrderChecker`, `mayBeReplaced`, `SuccessBodies`, `ResultStates` or the newest-build queue.
`TimerOrigins` and `CodeRevision` remain in `core.replay`. Five classes outside it use them, only before `Rule.BUILD_IDS`.

## Not run
- No real process, on either build: `StateDeployIT`, `ParkedStreamIT`, `ProviderRepliesIT` and the console's test of W9 were not run. The ports of W5 and W7 end at the connector's reply or request, before an outcome.
- W9's event for the processor and its console headline, on 0.3.0.
