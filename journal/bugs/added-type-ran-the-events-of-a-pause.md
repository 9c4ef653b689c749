# An added type ran the earlier events of a pause

`repro/reruns__added_type_runs_earlier_events_of_a_pause.py`, from the tester of reruns (a model). Release 0.4.0 has it too.

**How it showed.** `billing` was paused, and `legacy` charged a renewal. A deploy added `renewal` to `billing`, which charged it again after the resume.

**Cause.** The leader committed a paused processor as absent, although its worker was connected. The records of an absence go to whatever types the next code declares.

**Fix.** `Dispatcher` reports a paused processor as running while it has a compatible worker, so a pause is like any other backlog. If the operator also stops the workers, the events from then on wait for the next code, as the manual says. A pause starts a generation of its own, from which each stream's head gets a `pause_offset`, and the retention stops there.

**The first attempt,** 210dffd8, had only the first half, and was reverted. The absence was also what kept the records of a pause from the retention, as release 0.4.0 promises and as a rerun after a pause needs. `ChaosIT` found trimmed records.

**The undo.** It had relied on the bug to run the events of the pause whose type the fixed version restores. Now the rerun accepts them, or lists them as `behind` if they follow a pending event. Treating every type that an earlier version declared as restored lost: another processor may have taken that type over, which is this bug again.

**Test.** `LaterOutputTest.addedTypeRunsNoEarlierEventOfAPause`, `addedTypeRunsTheEventsOfAPauseThatWaitedForAWorker` and `rerunRunsOrListsEachEventOfAPauseWhoseTypeIsAdded`, which fail without the fix. `TrimmedProcessorTest.recordsOfAPauseStayUntilTheResume` fails with only its first half.

**Cost.** An event that is listed as `behind` needs a second rerun after the resume, and an override if another event has had an output by then. A head has one more offset during a pause. A pause that began before feature version 4 has no `pause_offset`, so it stays an absence until the resume.

**Runs.** `ChaosIT` passes, and 1,800 fresh seeds of seven ranges had no violation: 1,500 with pauses and reruns, of which 300 trim, 200 ordinary ones and 100 with an archive.
