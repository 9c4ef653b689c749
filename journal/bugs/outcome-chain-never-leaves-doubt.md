# A chain of outcomes stops one key window after a restore

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `restore__outcome_chain_never_leaves_doubt`, which still fails
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** A processor that exports the next page for each outcome got only `outcome_unknown` once the key window of the backup's page had closed. Release 0.2.0 goes on.
- **Cause:** The fix of `restore-repeats-effect-caused-by-outcome.md` hands the first step's earliest time to every later step. Only delays advance it.
- **Why no fix is possible:** Let the restored cluster run n steps within the key window, each absent and then applied. In one run the forgotten history sent nothing, so step n + 1 has to be sent.
  In the other, the provider rejected steps 1 to n as `invalid`, which leaves no trace, and applied step n + 1. It has since forgotten that key, so sending it repeats the effect. The backup, the clocks and every reply are equal.
  A step can take less than a millisecond, so the length of the forgotten history gives no useful bound on n, and looking up later keys in advance cannot cover them all. A resend under a key tells even less than an absence.
- **Rejected:** Dropping the doubt after an absence, or after a number of steps, and giving successors new keys. Each repeats the effect in the second run. Undoing the earlier fix brings back a duplicate charge, which is worse.
- **Remedy:** `docs/internals/effect-protocol.md` states the limit. An operator resubmits one step, whose successors have no doubt.
- **Test:** `ForgottenHistoryTest.chainStepIsNotSentAfterTheKeyWindowAlthoughEveryEarlierStepWasAbsent` has the replies of both runs, and `resubmitRestartsAChainWhoseKeyWindowHasClosed` the remedy.
