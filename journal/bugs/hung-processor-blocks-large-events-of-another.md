# One processor's blocked events stopped the large events of the others

- **Found by:** The tester of the workers' fixes (a model). It was a regression that no release had.
- **Script:** `workers__hung_processor_blocks_large_events_of_another`
- **How it showed:** Beside 266 blocked handlers with 800 kB each, another processor got none of its events of 10 kB in 15 s.
- **Cause:** The blocked deliveries returned their credit without a bound, and so filled the 40% of the heap that all processors share.
- **Fix:** [The returned credit is bounded.](backlog-of-blocking-events-exhausts-worker-heap.md) The script now has 76 blocked handlers, and the other processor's effects arrive in 0.7 s.
- **Failed attempts and rejected fixes:** None.
- **Test:** `DeliveryExecutorTest.announcesOnlyFourDeliveriesOfEachProcessorDuringABacklog`.
- **Cost:** See that fix. The limit is still shared: from the code, blocked deliveries within the node's credit can fill it if the heap is small, or the states or the number of blocked processors are large.
