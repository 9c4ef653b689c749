# A rerun gave rolled-back code the newer version's timer

Script: `deploys__rerun_after_rollback_charges_for_newer_timer`. Found by the tester of the deploy fixes (a model).

**How it showed.** The older code took the fired timer for an invoice, and charged a second time.

**Cause.** The check of a newer timer applied only at its first turn, and a rerun selected any fired timer.

**Fix.** The page and the commit refuse such a timer as `newer_timer`.

**Rejected.** The worker's check is a heuristic, and workers of 0.2.0 ignore it.

**Test.** `RerunTest.refusesATimerOfARolledBackVersion`.

**Cost.** Even equal code needs a version at least as high as the timer's to run it again. Speed not measured.
