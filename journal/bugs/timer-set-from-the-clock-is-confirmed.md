# A timer that was set from a clock was confirmed in bulk

- **Script.** `recovery__timer_set_from_the_clock_is_confirmed_and_charges_twice`
- **Found by** the operator's tester (a model).
- **How it showed.** A backlog event set its timer again for a later time. `confirm-timers --since` confirmed it, and the fee was charged twice.
- **Cause.** The check assumed that one event always gives one due time.
- **Fix.** A timer records that it was set from old work after a recovery (`Rule.WITHHELD_DECISIONS`), and is then `rescheduled`.
- **Test.** `RestoreDecisionTest.confirmationByDueTimeLeavesOutATimerThatWasSetAfterTheHistoriesDiverged`
- **Cost.** More timers need `--timer-name`. One field.
