# Rolled-back code took the newer version's timer for an invoice

No script. Found by an earlier audit (a model).

**How it showed.** Version 1 sets no timer and charges for every event, so version 2's receipt timer caused a second charge. Code that filtered by type lost the
receipt instead.

**Cause.** A timer goes to its processor whatever the version and the declared types are.

**Fix.** A timer stores its version and source offset. Older code first runs that source again, on the current and on an empty state, with the output discarded.
It gets the timer if it sets that name or as many timers. If it sets none, it gets the timer but has to call `event.timer()`. Otherwise the event fails, and
waits for the higher version.

**Failed attempt.** An earlier, unreleased fix compared only names, so a rollback between equal code parked at timers with random or numbered names. Two tests
cover that. **Limits.** A timer that the higher version only renamed is delivered. Timers from before feature version 2 have no version, and needed [another fix](rerun-after-rollback-charges-for-earlier-timer.md).

**Test.** `RollbackTimerTest`.

**Cost.** Two stored fields for each timer, from feature version 2 on. Up to two more calls, and a delivery of its own, for each such timer. Speed not measured.
