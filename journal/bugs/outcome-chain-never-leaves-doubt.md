# A chain of outcomes stops one key window after a restore (open)

- **Script:** `restore__outcome_chain_never_leaves_doubt`, which still fails
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** A processor that exports the next page for each outcome got only `outcome_unknown` once the key window of the backup's page had closed. Release 0.2.0 goes on.
- **Cause:** The fix of `restore-repeats-effect-caused-by-outcome.md` hands the first step's earliest time to every later step. Only delays advance it.
- **Why it is open:** The forgotten history may have run any number of steps, and the provider may have forgotten them. A resend under a key does not tell whether it was the first. A proved absence does not end the doubt either: that step may have been declined without a trace, and the next applied (`declined-then-fulfilled-reuses-key.md`).
- **Rejected, by reasoning only:** Dropping the doubt after an absence, or after a number of steps, and giving successors new keys. Each can repeat an effect. Undoing the earlier fix brings back a duplicate charge, which is worse.
- **Remedy:** `docs/effect-protocol.md` states the limit. An operator resubmits one step, whose successors have no doubt.
- **Test:** `ForgottenHistoryTest.resubmitRestartsAChainWhoseKeyWindowHasClosed` covers the remedy.
