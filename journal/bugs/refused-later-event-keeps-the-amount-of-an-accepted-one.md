# A refused later event kept the amount of an accepted one

`repro/reruns__refused_later_event_keeps_the_amount_of_an_accepted_one.py`, from the tester of the fixes to reruns (a model).

**How it showed.** An invoice was rerun. A timer's declined charge of the same amount was carried forward too.

**Cause.** The search assumed that each selected later event is rerun, but a timer or an outcome is refused because of its cause.

**Fix.** The obligation of such an event counts as a later output if any processor declares outcomes.

**Test.** `LaterOutputTest.refusesAnEventBeforeTheDeclinedChargeOfAnEarlierTimer`.

**Cost.** More reruns need the override. A later event that is left out after the request still keeps its outcome.
