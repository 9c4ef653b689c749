# An added type ran the earlier events of a pause

`repro/reruns__added_type_runs_earlier_events_of_a_pause.py`, from the tester of reruns (a model). Release 0.4.0 has it too.

**It is open.** The fix below, 210dffd8, was reverted with its tests. The absence of a paused processor is also what keeps every stream's new records from the retention, as release 0.4.0 promises and as a rerun after a pause needs. `ChaosIT` relies on that, and found trimmed records. The next attempt has to record the pause's offsets apart from the absence.

**How it showed.** `billing` was paused, and `legacy` charged a renewal. A deploy added `renewal` to `billing`, which charged it again after the resume.

**Cause.** The leader committed a paused processor as absent, although its worker was connected. The records of an absence go to whatever types the next code declares.

**Fix.** `Dispatcher` reports a paused processor as running while it has a compatible worker. A pause is then like any other backlog. No apply rule changes, because the leader only proposes another list. If the operator also stops the workers, the events from then on wait for the next code, as the manual says.

**The undo.** It had relied on the bug to run the events of the pause whose type the fixed version restores. Now the rerun accepts them, or lists them as `behind` if they follow a pending event. Treating every type that an earlier version declared as restored lost: another processor may have taken that type over, which is this bug again.

**Test.** `LaterOutputTest.addedTypeRunsNoEarlierEventOfAPause`, `addedTypeRunsTheEventsOfAPauseThatWaitedForAWorker` and `rerunRunsOrListsEachEventOfAPauseWhoseTypeIsAdded`. All three fail without the fix.

**Cost.** An event that is listed as `behind` needs a second rerun after the resume, and the override if a later event has had an output by then. A paused processor with a worker no longer keeps the retention from streams in which it has nothing pending. A leader of 0.4.0 keeps the old behaviour during the upgrade.
