# A restore voided a rerun, and the retry of its outcome charged again

- **Script:** `restore__voided_rerun_releases_outcome_and_charges_twice`. **Found by** the operator tester (a model).
- **How it showed:** The backup had a cancelled charge and a paused processor. The forgotten history ran the event again and charged. After the restore, the processor got the cancelled outcome and retried it under a key that nobody had used.
- **Cause:** An outcome counted as a record that every history delivers, but a rerun withholds the outcomes that it replaces.
- **Fix:** The output for any unfulfilled outcome of restored work is ambiguous, so its obligations end as `outcome_unknown` without a call. That includes the outcome of a cancel which the operator repeats after the restore.
- **Rejected:** Only outcomes with a pending mark, a cancel or a paused processor. The pause, the failure and the rerun can all follow the backup, and the same version may run an event again.
- **Test:** `ForgottenHistoryTest.followUpOfAnUnfulfilledOutcomeIsWithheld`. It replaces `effectOfAWithdrawalIsLookedUpBeforeItsKeyIsSent`, which expected this send.
- **Cost:** Availability. Every retry, compensation or notice for restored work that failed or expired needs an operator, also if nothing was run again. Speed not measured.
