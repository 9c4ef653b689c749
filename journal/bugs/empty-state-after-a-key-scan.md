# A state read was empty after a deploy had ended a key scan

`repro/deploys__state_is_empty_after_a_deploy_ends_a_key_scan.py`, from the tester of deploys (a model).

**How it showed.** Reads answered 200 with an empty state and a `next_offset` past every event.

**Cause.** Between two phases of a rerun, the cursor is at the end of the rebuild, which a read took for a whole state.

**Fix.** `Checkpoints.isStateIncomplete` also holds while `rebuilding_build_id` is set, which only the end of the last phase clears.

**Test.** `StateReadTest.stateIsIncompleteBetweenThePhasesOfARerun`.

**Cost.** None.
