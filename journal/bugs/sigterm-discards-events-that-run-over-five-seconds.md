# SIGTERM discarded events after 5 s

- **Found by:** The processors tester (a model).
- **Script:** `processors__sigterm_discards_events_that_run_over_five_seconds`
- **How it showed:** A handler of 12 s was cut off and ran again.
- **Cause:** The drain had a fixed timeout.
- **Fix:** It lasts for the event timeout and 2 s. Deliveries that would have to wait are declined, and the loss of a draining worker raises no isolation. The shipped stop timeouts are 35 s.
- **Failed attempts and rejected fixes:** None.
- **Test:** `DeliveryExecutorTest.drainDeclinesOnlyTheDeliveriesThatWait` and `WorkerChoiceTest.lossOfADrainingWorkerRaisesNoIsolation`. Only the script covers the length of the drain.
- **Cost:** A worker with a hung event takes longer to stop.
