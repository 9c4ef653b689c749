# A rerun charged an amount that the next invoice had included

`repro/deploys__rerun_charges_declined_amount_that_next_invoice_included.py`, from the tester of deploys (a model).

**How it showed.** A declined 1,000 cents were added to the next invoice, and the rerun charged them again.

**Cause.** An outcome counted as followed up only if its own call had an output. This one only changed state.

**Fix.** By [the rule of later outputs](../later-outputs.md), any later output of the processor refuses the rerun. So does another processor that has received the outcome, and has a state or a later output.

**Test.** `LaterOutputTest.refusesAnEventWhoseOutcomeAnotherProcessorCanCarryForward` and `laterDeclineIsNotRetriedBesideTheRerun`.

**Cost.** A processor that only counts outcomes makes an override necessary, unless it was paused before them.
