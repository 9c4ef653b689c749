# A rollback between equal code parked at a conditional timer

Script: `deploys__rollback_to_equal_code_parks_at_conditional_timer`. Found by the tester of the deploy fixes (a model).

**How it showed.** The stream was parked at a timer that both versions set at a threshold. It was a regression of 197dbbf.

**Cause.** Running the source event again set only the unconditional timer, and code that set any timer had no other way to pass.

**Fix.** The worker also runs the timer under its own name and under an unknown one, on the current and on an empty state, and discards the output. If the
numbers of outputs differ, the code knows the name. The error no longer claims that the code does not set the timer.

**Rejected.** Accepting code that sets a subset of the first run's names and calls `event.timer()` lets code with one timer take every timer for that one.

**Test.** `RollbackTimerTest.olderCodeGetsItsOwnConditionalTimerBesideAnother`, and a further case of `waitsForTheVersionThatSetTheTimer`.

**Cost.** Up to four more calls for such a timer. Equal code still parked if it handled the conditional timer in a default branch, until
[a second fix](rollback-to-equal-code-parks-in-default-branch.md). Speed not measured.
