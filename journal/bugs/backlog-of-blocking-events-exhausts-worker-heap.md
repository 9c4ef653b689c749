# A backlog of blocking events exhausted the worker's heap

- **Found by:** The tester of the workers' fixes (a model). It was a regression that no release had.
- **Script:** `workers__backlog_of_blocking_events_exhausts_worker_heap`
- **How it showed:** With 2,000 events of 100 kB and a handler that parses and blocks, a default worker exited with a full heap and no effect.
- **Cause:** [Every large delivery that ran long returned its credit](hung-event-with-large-state-blocks-other-streams.md), so the node kept sending. The remaining limit, 40% of the heap, counts serialized bytes, and parsed JSON takes several times as much.
- **Fix:** A delivery returns its credit only if fewer than four running ones of its processor have, or while all deliveries in the worker take under 2.5% of its heap. Otherwise the node's 4 MiB for each partition and processor hold, as in 0.2.0.
- **Failed attempts and rejected fixes:** Counting events tenfold against the 40% was rejected, because one processor would [stall the others](hung-processor-blocks-large-events-of-another.md) sooner.
- **Test:** `DeliveryExecutorTest.announcesOnlyFourDeliveriesOfEachProcessorDuringABacklog`. `announcesEveryLargeDeliveryWhileFewBytesAreInFlight` covers the other side of the limit.
- **Cost:** Beyond these limits, hung large deliveries hold up their processor's other streams in the partition until they time out, as in 0.2.0. Speed was not measured.
