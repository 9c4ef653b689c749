# Large obligations that expired together ended every start

- **Source:** `crashes__mass_expiry_of_large_obligations_ends_every_start`. Found by the crash tester (a model).
- **Symptom:** 1,600 obligations of 1 MB expired in one entry of 30 kB, which exhausted the default heap at every start.
- **Cause:** `CommandBatcher` bounded an entry by its own size.
- **Fix:** it also counts what `CommandCosts` estimates that a command writes. The separate payloads and the spilling of [the cancellation bug](one-event-cancels-large-obligations-and-ends-every-start.md) apply too.
- **Test:** `EntryCostTest.expiresObligationsWithLargeRecordsInSmallEntries`. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 14 s with every record (one run, on a loaded machine).
- **Cost:** the leader reads an obligation's record once more for each review. Not measured.
