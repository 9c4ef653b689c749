# The denial of long pending work was accepted after an unknown outcome

- **Script.** `repairs__denial_of_long_pending_work_after_unknown_outcome_is_accepted`
- **Found by** the tester of [the first fix](denial-of-pending-work-after-unknown-outcome.md) (a model).
- **How it showed.** A charge had been pending for longer than `doubt_timeout`. It was denied 3 s after its `outcome_unknown`, and its resubmit charged twice.
- **Cause.** The gate dated the last *listed* pending reply. The repeated polls of an accepted obligation are not listed, so that was its acceptance, and sixteen failures could evict even that.
- **Fix.** The unknown outcome of an accepted obligation records `pending_until_ms`: its own time, or the time of the first poll that was no longer answered with pending.
- **Not done.** No poll follows an outcome, so work that stays pending for `doubt_timeout` after it can be denied. Outcomes from before feature version 4 lack the field.
- **Test.** `ResolutionTest.cannotDenyAnUnknownOutcomeThatWasPendingForLongerThanTheDoubtTimeout`
- **Cost.** One field in such outcomes. `Rule.PENDING_OUTCOMES`.
