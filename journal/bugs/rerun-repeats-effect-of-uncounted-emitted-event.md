# A rerun repeated the effect of an emitted event

`repro/deploys__rerun_repeats_effect_of_emitted_event.py`, from the tester of deploys (a model).

**How it showed.** The new code charged a fee directly that an emitted event had already charged.

**Cause.** A first run stored only the emitted types that some processor declared at that time, and each type once.

**Fix.** Any emitted event refuses the rerun as `later_output`. With the override, the new run must emit at least as many events of each type, which are now all stored with their counts. An event that an earlier release emitted causes `predates_upgrade`.

**Test.** `LaterOutputTest.overrideRecordsNoObligationIfTheCodeDropsAnEmittedEvent` and `refusesAnEventWhoseOutputPredatesFeatureVersion4`.

**Cost.** One more key for each call that emits only undeclared types, and 3 bytes for each emitted event. Speed not measured.
