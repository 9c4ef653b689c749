# An undo dropped the events of a restored type in a parked stream

`repro/reruns__undo_drops_events_of_a_restored_type_in_a_parked_stream.py`, from the tester of the fixes to reruns (a model).

**How it showed.** An invoice behind a parked event was neither charged nor listed.

**Cause.** A rerun ends at the backlog, whose events of an added type no longer get a first run.

**Fix.** It lists them with the refusal `behind`.

**Test.** `LaterOutputTest.listsTheBacklogOfAnAddedTypeAsBehind`.

**Cost.** The operator has to repeat the rerun once the stream has caught up, perhaps with the override.
