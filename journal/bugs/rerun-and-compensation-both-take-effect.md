# A rerun and the processor's compensation both took effect

Script: `undo__rerun_and_compensation_both_take_effect`. Found by the tester of the operator's undo tools (a model).

**How it showed.** After the documented procedure, the example order was both provisioned and refunded.

**Cause.** The processor got the `expired` outcome of an obligation that the rerun had replaced.

**Fix.** Whichever comes first excludes the other. A rerun marks the replaced outcomes, and no delivery or rebuild gives them to their processor. A delivery
ends before such an outcome while its source event is still to be committed. An outcome for which the processor has recorded an obligation, an event or a timer
is marked too, and the rerun refuses its source as `followed_up`.

**Rejected.** A `replaced` flag on the outcome protects only code that is changed to read it.

**Test.** `RerunTest.processorDoesNotCompensateForAReplacedObligation`, `refusesAnEventForWhichTheProcessorHasCompensated` and
`runsEitherAnEventOrTheOutcomeOfItsObligation`.

**Cost.** A rerun refuses more events, even if the follow-up was only a notice. It takes up to one commit for each replaced outcome. Two stored fields of
feature version 2. Speed not measured.

**Older data.** An outcome that had its turn before feature version 2 has no mark, so the rerun's page searches the next 1,024 records for its obligation or emitted
event, and refuses the event if that does not decide it (`refusesAnEventWhoseCompensationPredatesFeatureVersion2`). A timer of such an outcome is
[found separately](rerun-repeats-indirect-effect-from-before-the-upgrade.md).
