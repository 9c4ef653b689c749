# Rolled-back code got a timer that the newer version had set before the upgrade

- **Script:** `upgrade__rerun_after_rollback_charges_for_earlier_timer`
- **Found by:** the tester of the operator's tools (a model).
- **How it showed:** After the upgrade and a rollback, a rerun gave version 1 a timer of version 2. It took that for an invoice, and charged again.
- **Cause:** A timer from before feature version 2 has no origin, and counted as the running code's own. The same held for its first run and for rebuilds.
- **Fix:** It counts as set by the version that was registered at the upgrade. A rerun by a lower version refuses it, and a delivery has the check of a newer timer, without a source event.
- **Rejected:** Suspecting it whenever any version is rolled back would also affect the version that was running at the upgrade.
- **Limit:** A version that was rolled back before the upgrade has left no trace.
- **Test:** `RerunTest.attributesAnUnmarkedTimerToTheVersionAtTheUpgrade` and `rolledBackCodeHasToExpectATimerThatWasPendingAtTheUpgrade`.
- **Cost:** One stored field for each processor. Rolled-back code that handles such a timer without calling `event.timer()` parks at it.
