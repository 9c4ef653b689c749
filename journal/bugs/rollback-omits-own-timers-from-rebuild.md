# After the upgrade, a rollback's rebuild omitted the code's own timers

- **Script:** `upgrade__rollback_omits_own_timers_from_rebuild`
- **Found by:** the tester of the deploy fixes (a model). A regression of cf09cab.
- **How it showed:** Version 1 charged for a rental that its own timer had ended.
- **Cause:** A timer without an origin counted as the newer version's, and a rebuild omitted it unless the code called `event.timer()`.
- **Fix:** Code also recognizes such a timer if its numbers of outputs differ from those for an unknown type. Otherwise a rebuild omits it only if it changes no state, and else fails the event.
- **Rejected:** Undoing cf09cab would let older code [charge for a newer timer](rerun-after-rollback-charges-for-earlier-timer.md) again.
- **Test:** `NewerTimerRunTest`.
- **Cost:** One field of the worker protocol, and two more calls for such a timer. Rolled-back code that changes its state for it in a default branch is parked until it gets a higher version, or the event is skipped.
