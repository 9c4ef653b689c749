# A rerun overlooked a fulfilled obligation after a restore

`repro/leads__rerun_after_restore_repeats_fulfilled_effect.py`, from the tester of leads (a model).

**How it showed.** An event's withheld charge was resolved as fulfilled, and the rerun charged it again.

**Cause.** The search for an event's obligations ended two records after each. A superseded and a withheld outcome lay between.

**Fix.** It continues over outcomes and notes, up to 256 in a row. A request adds what it finds to a stored mark. The search for later outputs would find the obligation too.

**Test.** `RestoreDecisionTest.rerunFindsEveryObligationOfAWithheldEvent`.

**Cost.** A few more reads for each event.
