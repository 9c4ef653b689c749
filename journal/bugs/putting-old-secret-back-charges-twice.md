# The manual's remedy for a replaced secret charged two accounts

- **Script:** `restore__putting_old_secret_back_charges_twice`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** The backup had an unsent charge, which went to account B after the secret had changed. After the restore the operator put A's secret back, as the manual said, and A was charged too.
- **Cause:** The forgotten attempt may have used either secret. The instruction broke the guarantees' assumption that a changed secret still differs from the backup's at the resume.
- **First fix, which was none:** Only the manual changed, and the script skipped the step.
- **Fix:** A leader that reads another secret than an earlier recovery count has marks that count's hash as ambiguous. Restored work is then pinned to no secret, so only a repin or a lookup that finds its key releases it.
- **Rejected:** Closing the key window. That is irreversible, so a renewed token of the same account would end all restored work as `outcome_unknown`.
- **What remains:** A secret that is put back before a leader has read the new one [leaves no trace](what-no-restore-can-know.md). The guarantees assume that this does not happen.
- **Test:** `ForgottenCredentialsTest.secretThatIsPutBackNeedsARepinToo`. The script now always puts the secret back. Two tests that named the pinned hash now check that the call does not get the new secret.
- **Cost:** A secret that is renewed after the restore needs a repin for unsent restored work, also while the node still has the old one. Manual work after a change of account.
