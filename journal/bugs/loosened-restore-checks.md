# The simulation hid wrong results after a restore

- **Found by:** an independent reader of the tests (a model)
- **How it showed:** Its providers kept effects for 180 s instead of 60 s when clocks erred, `RerunChecker` waived a duplicate, and any `outcome_unknown` passed after a late restore.
- **Cause:** Half of a `doubt_timeout` of 60 s was less than the error of the clocks.
- **Fix:** Providers forget on time, and absence proves nothing after a restore at a keyless provider whose `doubt_timeout` is a minute or less. The waiver is gone: the simulated operator cancels again before the resume, and resubmits nothing that a forgotten rerun replaced. Only an obligation with an assumed attempt is excused. Restore seeds now change settings, repeat appends, chain effects and restore twice. The seeds find the mutants of a chained effect and of an expired obligation, but slowly, so unit tests are their detectors.
- **Second fix:** The checker trusted the product's `ambiguity_depth`. It now derives from the registered versions which obligations may be withheld, in every scenario, and the mutant `BACKLOG_OF_THE_SAME_VERSION_IS_WITHHELD` fails it. A third of the restore seeds change declarations, with the deploy model rebuilt from the restored logs. Their first failures were the harness's: it expected a connected worker while every node was stopped.
- **Test:** `SimulationTest`, `RerunSimulationTest`, `ForgottenHistoryTest.absenceProvesNothingAfterAForgottenCleanupOrWithinTheClockError`.
- **Cost:** Feature version 2.

## Billing

A second reader (a model) found that any later billing step could be withheld, that nothing counted billing's timers, and that the test's floor counted any outcome.

| Check | Now | Mutant that passed the 60 seeds of `BillingSimulationTest` before |
|---|---|---|
| `RestoreChecker`, `RaceChecker` | A withheld step follows an unfulfilled outcome, or a record from after the restore that raced. Only a timer from after the restore whose call read state may share a key | `STEP_WITHOUT_A_RACE_IS_WITHHELD` |
| `BillingChecker.checkSteps` | Each order ends with the timer and the obligations of its plan | `TIMER_THAT_IS_SET_AGAIN_LEAVES_NO_RECORD`, when limited to billing's timers |
| `BillingSimulationTest` | Over 70 first and 60 later steps in doubt are fulfilled. The seeds had 117 and 98 | One in which absence never counts after a restore, run once by hand. It leaves 51 later steps fulfilled, and no seed fails |

The stricter checks found no bug in 960 billing seeds.
