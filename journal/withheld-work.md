# Withholding all work from before a recovery that lost history

## The problem
Release 0.3.0 tried to resend restored work whenever it could infer that this was safe. It analysed which records had raced, which processor version had run, and which secret the lost history had used.
Each fix found the next counterexample, and four wrong results stayed open: a lost event against a restored timer, a lost resubmit or rerun, a resubmit after two restores, and a stale hash of a secret.
All four have one cause. The backup has no trace of what followed it, so no rule can know.

## The rule
An obligation that is in the backup, or descends from a record or timer in it, is never sent by itself. The operator supplies the missing fact with a denial. `RestorePolicy` has the rule.
A cluster that was never restored pays one comparison for each read of an obligation. The old rules, 1,126 lines, are in `core.replay` for stored entries, and the pinned logs replay unchanged.

The price is that nothing restored is automatic any more, except what a lookup finds. Under 0.3.0, four trials had left 42 of 620, 279 of 407, 26 of 701 and 69 of 850 obligations to the operator.
Now it is nearly all of them, but in bulk steps. Restores from the archive are to be automatic again, so they raise `recovery_count` and leave `lossy_recovery_count`.

## Choices
| Question | Chosen | Rejected, by reading |
|---|---|---|
| When does a descendant end? | In the entry that records it. A processor that answers each failure would loop, so beyond 16 steps each waits for `doubt_timeout`, [other work or a decision](bugs/chain-of-withheld-work-blocks-its-lane.md) | In the reconciler: it holds up new work in the lane, and loops as well |
| Which settings does the lookup use? | The current ones. An effect under the key counts at any account, so withheld work has no pin and needs no repin | The pinned ones: a rotated secret would fail every lookup |
| A lookup reports `pending` | It is polled, so that new work does not overtake it | `outcome_unknown` at once: the operator would deny a running job |
| A cancel or supersede after the outcome | It is recorded, and a bulk resubmit leaves the obligation out, as it does an overdue one | Ignoring it: the bulk step would send a reminder that a payment had cancelled |
| What do the bulk steps select? | Only withheld obligations | Every `outcome_unknown`: one command would deny requests that were really sent |
| A rerun after a denial | It is sent, because a denial has to cover lost reruns anyway. An event without an obligation has nothing to deny, and is refused | Withholding it again, which asks the same question twice |
| Below feature version 3 | A leader of this release makes no call for old work, fires no old timer, and refuses its resubmit | Holding all work: a cluster that was once restored would stop during each rolling upgrade |
| Five nodes | A node's status says whether it started with an unchecked copy or without data, and the first record lists all such disks | Listing every member's disk, which would admit a directory from before the restore |

A leader of 0.3.0 still follows its own rules while it is in the cluster. A forced recovery now raises the feature version to what all survivors have, as a restore did.

## What keeping the key cost
The copy of a withheld obligation keeps its key, which makes a wrong denial harmless at a provider with keys. Until now no two obligations shared a key, and three things relied on that:

- The ids of an obligation's records derive from its key. The copy's have a suffix.
- A lookup for the copy can find the decline of a lost request, while the copy's own request is still on its way. It counts as `absent`. Found by reading.
- A deposed leader's lookup for the original found the copy's effect, and corrected a true denial to `fulfilled`. Found by the simulation, in 1 of 1,500 billing seeds. Such evidence now counts only until the copy has an attempt.

## The simulation
`RestoreChecker` derives descent from the records' causes, not from recovery counts. Providers keep their logs across histories and compare the work that a request names. The exemptions for shared keys,
races and effects from before the restore are gone. The simulated operator resumes once the providers have finished the lost requests, which the manual requires too.

Wrong guess: that a denial is true if the provider lacks that one piece of work. In 12 of 2,500 rerun seeds, a lost rerun had done another part of the event's output, so two runs of one event had effects.
The checker stayed. The simulated operator, and the manual, now deny no obligation of such an event.

In 5 of 3,000 further rerun seeds the operator never finished: after a second restore had voided a denial, the obligation could not be dismissed.

| Seeds | Runs with a restore | Violations |
|---|---|---|
| 500 to 6499, with the first version of the rule | 1,200 | None |
| 0 to 2999 | 600 | 5 needless parks, which the deploy checker reports |
| 1,500 billing seeds | 1,500 | 3 needless parks and 1 lost event (900000147), from the deploy checker and not analysed. In 900001113, clocks that disagreed opened a new obligation's key window 16 s early, and the provider model did not expect its abort |
| 3,000 rerun seeds, after the last fix | 600 | 2 needless parks, without a restore |

None of these sent old work or repeated any. Without the new status field, both cases of `fiveNodesCountOneRestoreOnce` failed, with counts of 2 and 3.
On processes, data of 0.3.0 with six open obligations was restored by this release, restored by 0.3.0 and then upgraded, and recovered by force. Each withheld all six, and the bulk steps sent each once.

## Tests whose assertions return for restores from the archive
These required restored work to be sent, or a doubt to be proved absent. Their code is in release 0.3.0. `RestorePolicyTest` and `RestoreDecisionTest` replace them and the rest of their classes, and assert that the work is withheld.

| Class | Tests |
|---|---|
| `ForgottenHistoryTest` | `chainedEffectIsSentOnlyWithinTheKeyWindowOfItsOrigin`, `outcomeThatNoForgottenHistoryCanHaveReachedPassesNoDoubtOn`, `effectOfOneOfTwoOutcomesIsWithheldIfTheirOrderCanMatter`, `effectOfAnOutcomeThatRacesATimerIsWithheld`, `effectOfAnOutcomeIsWithheldIfATimerFiredBeforeTheBacklogRecordedItsObligation`, `effectOfAnOutcomeThatRacesAnEmittedEventIsWithheld`, `effectOfAnEmittedEventIsSentOnlyIfNoOutcomeCanPrecedeIt`, `effectOfAnOutcomeIsWithheldIfATimerOfAnotherProcessorMayHaveFired`, `effectOfAnOutcomeIsWithheldIfANewEventOfItsProcessorPrecedesIt`, `secondRecoveryDoesNotHideATimerThatFiredAfterTheFirst`, `effectOfRacingOutcomesIsWithheldIfOneReplacesTheOutputOfTheOther`, `effectOfATimerIsWithheldIfAnOutcomeMayHaveReplacedIt`, `raceWithholdsOnlyTheFirstDescendantWhoseCallReadsState`, `chainStepIsNotSentAfterTheKeyWindowAlthoughEveryEarlierStepWasAbsent`, `longChainOfOutcomesAtAProcessorWithStateIsNotWithheld`, `effectOfAnOutcomeThatWasAbsentIsFulfilledOnlyAfterItsOwnAbsence`, `effectOfAResentObligationIsSentButNotFulfilledByKeysAlone`, `effectOfATimerThatReadsStateIsNotFulfilledByAReplayForAnotherRequest`, `effectOfAnEmittedEventThatReadsStateIsNotFulfilledByKeysAlone`, `abortResolvesARestoredDoubtWithoutKeys`, `resendNeedsNoLookup`, `withheldObligationReleasesItsLaneWithinTheKeyWindow`, `withheldObligationReleasesItsLaneAlthoughEachLookupRepeatsTheLast`, `backlogIsSentOnlyIfItsProcessorHasTheVersionOfTheBackup`, `recoveryUnderTheFirstFeatureVersionDoesNotHideALaterDeploy` |
| `ForgottenAttemptTest` | `absentAllowsAResendOnlyWithinTheRetention`, `abortProvesAbsenceOnlyWithinTheRetention`, `recurringTimerRepeatsNoForgottenTickAndThenLosesItsDoubt`, `obligationThatWasNotDueYetHasNoDoubt`, `timerThatIsDueSoonAfterTheRestoreIsSentUnderItsKey` |
| `ForgottenCredentialsTest` | `unsentWorkGetsAReplacedSecretOnlyByARepin`, `accountWithoutAPinnedSecretNeedsNoRepin`, `secretThatWasReplacedBeforeTheBackupNeedsNoRepin` |
| `ForgottenRerunTest` | `repeatedResubmitOfAnUnknownOutcomeHasTheKeyOfTheForgottenCopy` |
| Others | `EvidenceRetentionTest.abortsAKeylessObligationAfterARestore`, `ObligationTest.treatsWorkFromBeforeAForcedRecoveryAsInDoubt` |

Where a test also asserted that a later step is withheld for a race, the archive should send that step too.
