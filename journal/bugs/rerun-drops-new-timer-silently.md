# A rerun dropped a new timer without a record

`repro/user__rerun_of_a_skipped_event_silently_drops_its_timer.py`, from the tester who acted as a user (a model).

**How it showed.** A subscription was active and charged once, but never renewed.

**Cause.** A rerun discarded all emitted events and timers, also those that the first run had not had.

**Fix.** `DiscardedOutputs` lists such a timer as discarded, so that `timers restore` can set it. The record `discard_output` names the timers and events. Setting the timer directly is unsafe, because a later event may have cancelled it.

**Test.** `LaterOutputTest.recordsTheTimersAndEventsThatARerunDiscards`.

**Cost.** A new operator action. The operator has to restore the timers.
