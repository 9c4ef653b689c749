# The discarded timer of an earlier rerun charged again

`repro/repairs__discarded_timer_of_an_earlier_rerun_charges_again.py`, from the tester of the repairs (a model).

**How it showed.** A rerun discarded a timer that would charge an invoice, and the next version's rerun charged it at once. `timers restore` still set the timer, which charged it again.

**Cause.** A rerun only added discarded timers, and kept those of the event's earlier rerun.

**Fix.** The event's `RerunMark` names its discarded timers, and its next completed rerun removes those that the event still owns. A refusal at the restore would have needed no field, but would have listed the timer forever.

**Test.** `LaterOutputTest.rerunRemovesTheDiscardedTimersOfAnEarlierRerun`.

**Cost.** The field `discarded_timer_names`, from feature version 4. By reading, a timer stays restorable if only a later event is rerun and takes over its work. The operator has to check that.
