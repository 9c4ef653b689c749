# The follow-up of a charge got the key of a forgotten decline's follow-up

- **Script:** `restore__declined_then_fulfilled_reuses_key`
- **Found by:** the tester of the restore fixes (a model)
- **How it showed:** The message "paid" was `fulfilled`, although the provider had only "declined", under the same key.
- **Cause:** A proved absence shows that the forgotten history had no effect, but not that it had no outcome.
- **Fix:** The descendants of an outcome that was absent, or that expired, are looked up first. An effect under their key counts as theirs only after their absence was proved, and otherwise gives `outcome_unknown`.
- **Rejected or failed:** Withholding them all would stop the follow-ups of most restored work without keys.
- **Test:** `ForgottenHistoryTest.effectOfAnOutcomeThatWasAbsentIsFulfilledOnlyAfterItsOwnAbsence` and `effectOfAWithdrawalIsLookedUpBeforeItsKeyIsSent`.
- **Cost:** One record field under feature version 2. Such a descendant waits for a lookup. If its provider has keys and cannot prove absence, it is sent and still ends as `outcome_unknown`.
- **Limit:** If the first obligation is resent under its key, no reply tells whether the forgotten history had cancelled it. `what-no-restore-can-know.md` has that case.
