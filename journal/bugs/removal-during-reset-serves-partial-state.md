# A removal during a reset served a partial state

`repro/leads__removal_during_reset_serves_partial_state.py`, from the tester of leads (a model).

**How it showed.** Reads answered 200 with a part of 200,000 keys.

**Cause.** Only `rebuild_required` marked a partly deleted state, and a removal clears it.

**Fix.** A read also checks `rebuilding_build_id`, which the first page of a reset sets and a removal keeps. It answers 410. That needs no new rule, and covers the checkpoints that 0.4.0 has left.

**Test.** `StateReadTest.stateStaysIncompleteIfItsProcessorIsRemovedDuringAReset`.

**Cost.** That state is lost, as before.
