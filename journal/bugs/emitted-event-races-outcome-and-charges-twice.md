# An emitted event and an outcome committed in another order after a restore

- **Script:** `restore__emitted_event_races_outcome_and_charges_twice`
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** A processor that waited for both charged twice, under two keys.
- **Cause:** Only outcomes and timers counted as records without a fixed order, and an emitted event did not name its source.
- **Fix:** Every record that the runtime writes again after a recovery races with every other, unless their causes prove an order (`ForgottenLineage`). Such an emitted event stores its processor and source. The open obligations, timers and backlogs of all processors count as records to come.
- **Rejected or failed:** Counting ancestors, or two outputs of one processor, would withhold every plain chain and pipeline.
- **Test:** `ForgottenHistoryTest.effectOfAnOutcomeThatRacesAnEmittedEventIsWithheld` and `effectOfAnEmittedEventIsSentOnlyIfNoOutcomeCanPrecedeIt`. `longChainOfOutcomesAtAProcessorWithStateIsNotWithheld` guards the other side. `effectOfAnOutcomeIsWithheldIfATimerOfAnotherProcessorMayHaveFired` has two processors. The rule for another processor's backlog has no test.
- **Cost:** Two record fields under feature version 2. More restored obligations of processors with state end as `outcome_unknown`, including those of emitted events when the check needs over 256 records. Speed was not measured.
