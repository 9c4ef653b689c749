# A restored original takes effect beside its forgotten copy (open)

- **Found by** a tester (a model), from reading. Reproduced on the virtual clock, not on real processes.
- **How it shows:** The backup has an open obligation. It is rejected as `invalid`, an operator corrects the account and resubmits it, and the copy takes effect. After the restore the original succeeds too.
- **Cause:** The copy has a new key, and the restored data has no trace of it.
- **Why it is open:** No code was tried. With keys alone, the restored cluster has the same data and replies as if the original had never been sent. A copy under the original's key would be deduplicated, but a provider may replay the rejection for that key, and then no resubmit could succeed.
  With a lookup, the copy's derived key could be looked up before each restored send. That is left to try. A processor that answers the rejection with a new obligation has the same result.
- **Remedy:** The restore's checklist says to cancel what was resubmitted since the backup.
- **Test:** `ForgottenHistoryTest.restoredOriginalDoesNotRepeatTheEffectOfAForgottenResubmit`, expected to fail.
