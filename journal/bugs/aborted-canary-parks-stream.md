# An aborted canary parked a stream

`repro/leads__aborted_canary_parks_stream.py`, from the tester of leads (a model).

**How it showed.** A `surety.processor.parked` record followed the abort's answer.

**Cause.** Only a commit checked whether its version was barred.

**Fix.** A failure and a reset check it too.

**Test.** `RolloutTest.abortedCanaryRecordsNoFailure`.

**Cost.** None.
