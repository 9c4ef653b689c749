# Racing outcomes that read no state replaced one timer in another order

- **Script:** `restore__replaced_timer_hides_race_and_charges_twice`. **Found by** the tester of the restore fixes (a model). A regression of [narrowing the rule for races](timer-before-first-state-reuses-key.md).
- **How it showed:** Two outcomes set a timer of one name. After the restore the other one was last, so the timer's charge had another key and was repeated.
- **Cause:** A call that read no state counted as independent of the order. But timers and supersede keys are state too.
- **Fix:** A race also withholds the output of a call that changes a timer or uses a supersede key, and that of a fired timer, which the other record's call may have replaced.
- **Test:** `ForgottenHistoryTest.effectOfRacingOutcomesIsWithheldIfOneReplacesTheOutputOfTheOther` and `effectOfATimerIsWithheldIfAnOutcomeMayHaveReplacedIt`.
- **Cost:** After a restore, such obligations end as `outcome_unknown` also at a processor without state.
