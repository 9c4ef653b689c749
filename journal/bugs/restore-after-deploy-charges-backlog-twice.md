# A newer processor version charged a restored backlog twice

- **Script:** `operator__restore_after_deploy_charges_backlog_twice`
- **Found by:** the operator tester (a model)
- **How it showed:** 10 charges for 5 invoices.
- **Cause:** The charge had another index in the newer version's output, and so another key.
- **Fix:** A recovery records each processor's version. What another version derives from an earlier record is not sent, and ends as `outcome_unknown`.
- **Test:** `ForgottenHistoryTest.backlogIsSentOnlyIfItsProcessorHasTheVersionOfTheBackup`.
- **Cost:** Feature version 2. An operator has to decide each such obligation, also where the key was in fact the same.
