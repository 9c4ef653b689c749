# The undo of a deploy dropped the events that had waited for it

`repro/deploys__documented_undo_drops_events_that_waited_for_the_bad_version.py`, from the tester of deploys (a model).

**How it showed.** `cancel-obligations --processor-version 7` cancelled a charge whose event `rerun --since` neither ran nor listed.

**Cause.** The cancel selects by the obligation, and the rerun selected only by the event's time.

**Fix.** A rerun also selects an event if one of its obligations, of any run, was recorded in the range.

**Test.** `LaterOutputTest.selectsAnEventWhoseObligationWasRecordedInTheRange`.

**Cost.** The scan joins obligations to the events before `--since` too. Speed not measured. An earlier event for which the bad version recorded nothing is still not selected, because nothing records when it ran.
