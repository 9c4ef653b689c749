# With many accounts, a secret that was put back charged two accounts

- **Script:** `restore__old_secret_of_one_of_many_accounts_charges_twice`. **Found by** the tester of the operator's tools (a model). The remainder of [the same bug with one account](putting-old-secret-back-charges-twice.md).
- **How it showed:** With 2,000 accounts, a restored charge waited as `outdated_settings`. The operator put the backup's secret back, and it was sent without a repin, although the lost history had charged the other account.
- **Cause:** Only the periodic read marked the backup's hash as ambiguous, and it takes 16 accounts a second. The leader had seen the other secret, but recorded nothing.
- **Fix:** An account for which the leader sees a replaced secret that it has not recorded is read and recorded out of turn.
- **Rejected:** Recording the hash that was seen. It can be cached for a second, so a listing would undo the confirmation of a secret that was just put back.
- **What remains:** A secret that is put back before any call or listing has needed it, and before its periodic read, leaves no trace. Likewise a backup can have [a stale hash](backup-has-a-stale-hash-of-a-secret.md).
  By reading: if a leader fails between the first attempt of such an obligation and its evidence, that attempt stays open, and the obligation keeps the backup's hash.
- **Test:** `ForgottenCredentialsTest.secretThatIsPutBackBeforeItsPeriodicReadNeedsARepinToo`.
- **Cost:** One read of the store for each turn and account whose obligations were found outdated. Not measured.
