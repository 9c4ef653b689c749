# Two outcomes settled in another order after a restore

- **Script:** `operator__restore_reorders_outcomes_and_charges_twice`
- **Found by:** the operator tester (a model)
- **How it showed:** The charge that followed both got a second key, and 8 of 8 customers were charged twice.
- **Cause:** A key derives from the record that causes it, and the backup lacks the order of later outcomes and timers.
- **Fix:** If a processor with state gets such a record while another could have come first, its obligations are not sent, and end as `outcome_unknown` at once. Its events and timers pass that on.
- **Rejected or failed:** Keys from the payload would merge two equal charges.
- **Test:** `ForgottenHistoryTest.effectOfOneOfTwoOutcomesIsWithheldIfTheirOrderCanMatter` and `effectOfAnOutcomeThatRacesATimerIsWithheld`.
- **Cost:** Feature version 2. An operator has to decide each such obligation, also where the key was in fact the same.
