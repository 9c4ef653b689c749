# A rerun repeated the charge of a later event

`repro/deploys__rerun_of_skipped_event_repeats_charge_of_later_event.py`, from the tester of deploys (a model).

**How it showed.** An order was skipped, placed again and charged. The rerun of the first event charged it again.

**Cause.** The refusals looked only at the event's own outputs.

**Fix.** The refusal `later_output`, by [the rule of later outputs](../later-outputs.md).

**Test.** `LaterOutputTest.refusesAnEventBeforeAnOutput`, and `RerunSimulationTest.chargesNoOrderTwiceThroughAState`.

**Cost.** An independent event before a fulfilled one needs an override. A request reads the stream's tail once more. A checkpoint grows by up to four numbers. Speed not measured.
