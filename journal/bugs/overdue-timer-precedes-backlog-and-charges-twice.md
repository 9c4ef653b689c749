# An overdue timer fired before the backlog after a restore

- **Script:** `restore__overdue_timer_precedes_backlog_and_charges_twice`
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** A processor that waited for the timer and an outcome charged twice, under two keys.
- **Cause:** The search for a racing record stopped at the outcome's obligation, which had itself been recorded again, after the timer.
- **Fix:** It goes back to the nearest ancestor that the same processor has run, and applies the rule of `emitted-event-races-outcome-and-charges-twice.md`.
- **Test:** `ForgottenHistoryTest.effectOfAnOutcomeIsWithheldIfATimerFiredBeforeTheBacklogRecordedItsObligation`.
- **Cost:** An operator has to decide each such obligation, also where the key was in fact the same.
