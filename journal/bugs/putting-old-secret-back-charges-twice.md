# The manual's remedy for a replaced secret charged two accounts

- **Script:** `restore__putting_old_secret_back_charges_twice`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** The backup had an unsent charge, which went to account B after the secret had changed. After the restore the operator put A's secret back, as the manual said, and A was charged too.
- **Cause:** The forgotten attempt may have used either secret. The instruction broke the guarantees' assumption that a changed secret still differs from the backup's at the resume.
- **Fix:** The manual allows the old secret only if nothing was sent with the new one. Otherwise the operator checks both accounts and resolves the obligation.
- **What remains:** No code changed, so an operator who puts the secret back regardless still gets two charges. If that precedes the restored start, nothing can detect it. Closing the key window once a leader sees another hash would cover the later case, and was not tried.
- **Test:** The script, which follows the old instruction only if the manual has it. So it checks the wording, and that the charge waits.
- **Cost:** Manual work after a change of account.
