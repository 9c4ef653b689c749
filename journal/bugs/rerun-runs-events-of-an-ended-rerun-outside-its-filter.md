# A rerun ran the events of an earlier, ended rerun

Script: `undo__rerun_runs_events_of_an_ended_rerun_outside_its_filter`. Found by the tester of the operator's undo tools (a model).

**How it showed.** One event was selected, and ten were charged.

**Cause.** A mark named only a version, so the next rerun by that version revived the marks of an ended or interrupted one.

**Fix.** Marks belong to [a request](rerun-during-rebuild-completes-events-without-obligations.md), and the end of a rerun clears the checkpoint's ids. A
skipped event now stays skipped until it has really run. Marks from before feature version 2 count only for a rerun that was requested then.

**Test.** `RerunTest.runsNoEventOfAnEndedRerun`, `interruptedRequestNeitherRunsItsEventsNorDropsThoseOfAnother` and `eventStaysSkippedIfItsRerunEnds`.

**Cost.** A rule of feature version 2. Speed not measured.
