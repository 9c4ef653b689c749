# A restore ran a deleted sandbox again

- **Script:** `operator__restore_runs_deleted_sandbox_again`
- **Found by:** the operator tester (a model)
- **How it showed:** The pod was created and run a second time.
- **Cause:** With `cleanup`, the runtime itself ends the retention, which the forgotten history may have done.
- **Fix:** The key window of such a contract is closed after a recovery.
- **Test:** `ForgottenHistoryTest.absenceProvesNothingAfterAForgottenCleanupOrWithinTheClockError`.
- **Cost:** Feature version 2. A restored sandbox without a pod ends as `outcome_unknown`.
