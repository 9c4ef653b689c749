# A rerun took another timer for the one that had charged

Script: `deploys__rerun_takes_other_timer_for_the_one_that_charged`. Found by the tester of the deploy fixes (a model).

**How it showed.** Version 1 charged on its timer. Version 2 charged at once and set a reminder, and its rerun charged again.

**Cause.** Only the number of timers was compared.

**Fix.** A first run stores its timers' names, and the rerun has to set each of them.

**Test.** `RerunTest.refusesAnEventWhoseTimerTheCodeReplacesByAnother`. `recordsObligationsOnlyIfTheCodeKeepsTheFirstRunsEventOrTimer` expected a timer with
another name to pass, which is this bug, so its timer now has a fixed name.

**Cost.** The names are stored. Code with random timer names gets `indirect_effect`. Speed not measured.
