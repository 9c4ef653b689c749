# Large states in flight filled a worker's heap

- **Found by:** The processors tester (a model).
- **Script:** `processors__large_states_after_deploy_overrun_the_worker_heap`
- **How it showed:** With twelve states of 29 MB, the worker collected garbage without end, and neither worked nor exited.
- **Cause:** Only idle states counted against a budget.
- **Fix:** `DeliveryMemory` counts queued and running deliveries. From 40% of the heap on it declines those of 8 KiB or more, and it shrinks the cache so that both stay within half. The node repeats a declined delivery after 100 ms for each MB.
- **Failed attempts and rejected fixes:** None.
- **Test:** `DeliveryExecutorTest.declinesLargeStatesThatDoNotFitBesideTheRunningOnes`.
- **Cost:** A declined state is read, sent and parsed again, one at a time on each connection. Speed was not measured.
