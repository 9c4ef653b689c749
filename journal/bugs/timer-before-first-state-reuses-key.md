# A timer overtook an outcome at a processor whose state was still empty

- **Script:** `restore__timer_before_first_state_reuses_key`. **Found by** the operator tester (a model).
- **How it showed:** A reminder was `fulfilled` under the key of a forgotten receipt.
- **Cause:** A race counted only if the stream had state. The record that would have written the first state was the one that came late.
- **Fix:** The worker reports which calls read no state (`ignores_state`), and a race withholds the output of every other call. A race at a call that read nothing is passed on (`follows_race`), because the check of a descendant stops at that ancestor.
- **Test:** `ForgottenHistoryTest.effectOfARacingOutcomeIsWithheldIfItsCallReadsAnEmptyState` and `raceWithholdsOnlyTheFirstDescendantWhoseCallReadsState`, `HostRunnerTest.reportsWhichOutputsReadNoState`.
- **Cost:** Two bytes for each output that read no state. A worker of 0.2.0 reports nothing, so its racing outputs are all withheld. Speed not measured.
