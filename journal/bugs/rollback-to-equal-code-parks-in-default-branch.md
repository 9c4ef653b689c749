# A rollback between equal code parked at a conditional timer in a default branch

No script. Left open by [the first fix](rollback-to-equal-code-parks-at-conditional-timer.md), whose author (a model) wrote the test.

**How it showed.** The stream was parked at a timer that both versions set at a threshold, if the code handled it in a default branch or had no output for it.

**Cause.** The older code ran the source event again on the current and on an empty state. Neither is at the threshold.

**Fix.** The worker stores with a timer the entries that its source event has read, and the older code runs the event on those too.

**Limits.** A timer has no such state if that exceeds 16 KiB for all timers of its event, or if a worker of 0.2.0 set it. Then, and if the condition is external, such as a clock, the earlier checks decide.

**Test.** `RollbackTimerTest.olderCodeGetsItsOwnConditionalTimerInADefaultBranch` and `olderCodeGetsItsOwnConditionalTimerThatHasNoOutput`.

**Cost.** Up to 16 KiB more in the commit of an event that sets timers, in its pending timers, and in the records of those that fire. The tester of the deploy fixes (a model) measured one run of 9,900 firings
that each read 15 KB of state: 561 MB were written in 6.3 s, against 155 MB in 3.9 s.
