# A cancelled charge was carried forward after its rerun

`repro/reruns__cancelled_charge_is_carried_forward_after_its_rerun.py`, from the tester of the fixes to reruns (a model).

**How it showed.** The fixed code charged two invoices at the second. The old outcome of the first then added its amount again.

**Cause.** An event without new obligations kept its outcomes, unless an earlier event had been rerun.

**Fix.** Every completed rerun replaces them.

**Test.** `LaterOutputTest.rerunWithoutObligationsReplacesTheOldOnes`.

**Cost.** Those obligations can no longer be resubmitted.
