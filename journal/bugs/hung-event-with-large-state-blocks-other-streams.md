# One hung event with a large state took its partition's credit

- **Found by:** The processors tester (a model).
- **Script:** `processors__hung_event_with_large_state_blocks_other_streams`
- **How it showed:** The other streams of the partition waited 28 s beside idle workers.
- **Cause:** A delivery's bytes counted against 4 MiB until its result arrived.
- **Fix:** A worker now [bounds its own memory](large-states-after-deploy-overrun-the-worker-heap.md) and says so in its hello. It sends `started` for a delivery of 8 KiB or more that has run for 200 ms, and the node returns its bytes to the credit, [within a limit](backlog-of-blocking-events-exhausts-worker-heap.md).
- **Failed attempts and rejected fixes:** Capping what one delivery counts was rejected: a few hung events would still take the credit.
- **Test:** `WorkerChoiceTest.startedDeliveriesReturnTheByteCreditOfAWorkerThatLimitsItsMemory` and `DeliveryExecutorTest.announcesALargeDeliveryThatRunsLongOnce`.
- **Cost:** One field in the hello. It needs both the node and the worker upgraded. Speed was not measured.
