# A restored timer was no later output

`repro/reruns__restored_timer_is_no_later_output.py`, from the tester of the fixes to reruns (a model).

**How it showed.** A second rerun charged an invoice whose restored timer charged it too.

**Cause.** A restore did not record the timer as an output of its event.

**Fix.** It raises `indirect_source_end_offset`.

**Test.** `LaterOutputTest.restoredTimerIsALaterOutput`.

**Cost.** None. With the override, the restored timer is still not compared with the new run.
