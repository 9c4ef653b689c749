# A plain import dropped its overdue timers without a trace

- **Source:** `access__overdue_timers_of_a_plain_import_cannot_be_restored`. Found by the tester of the API and access (a model).
- **Symptom:** `timers restore --overdue` never fired a due renewal.
- **Cause:** `TimerApplier.applyChange` listed an overdue timer only with `--keep-timers`.
- **Fix:** every import lists it. It fires only after `timers restore --overdue`.
- **Test:** `ImportedTimerTest.overdueTimerOfAPlainImportFiresOnlyIfItIsRestored`.
- **Cost:** `Rule.OVERDUE_IMPORTED_TIMERS`. An import stores one entry for each timer name whose last timer is overdue.
