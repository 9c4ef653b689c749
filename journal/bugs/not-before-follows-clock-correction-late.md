# A clock step was followed up to 30 s late

Script: `effects__not_before_follows_clock_correction_late`.

- **Found by** the effects tester (a model).
- **How it showed.** A not-before time and a deadline passed 27 s after the step.
- **Cause.** Nothing noticed the step before the next rescan.
- **Fix.** The leader compares wall and monotonic time, and starts a rescan a second after a step forward.
- **Test.** `WallClockTest.followsAStepPastANotBeforeTimeOrADeadline`.
- **Cost.** One rescan for each step, at most once a second.
