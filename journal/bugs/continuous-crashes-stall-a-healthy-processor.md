# Continuous crashes stalled a healthy processor

- **Script:** `processors__continuous_crashes_stall_a_healthy_processor`
- **Found by:** the processors tester (a model).
- **How it showed:** Two events a second ended the JVM. No event of another processor with a handler of 500 ms finished in 60 s, and nothing was parked.
- **Cause:** A worker runs the least suspected deliveries first. Each new worker had new crashing events, and never reached the older suspects.
- **Fix:** A delivery has its `loss_count`. From 6 on, `CrashLoopGate` releases the processors that have such deliveries one at a time, and each loss changes which is first. In every second worker, the likeliest suspect runs ahead of its processor's others, so it is isolated and parked. The isolation of a single crashing event stays below 6.
- **Failed attempts and rejected fixes:** None was run. Oldest first alone puts a healthy processor behind a backlog that grows without end. A backoff for a crashing processor would also slow the isolation of a finite burst, and its healthy streams with it.
- **Test:** `DeliveryExecutorTest.starvedDeliveriesOfOneProcessorCompleteBeforeThoseOfTheNextStart` and `eachLossGivesTheFirstRunToAnotherProcessorOrItsLikeliestSuspect`, and `WorkerChoiceTest.countsTheLossesOfADeliveryThatAreNoFailures`.
- **Cost:** A field of `Delivery`. A processor with such deliveries waits at least 1 s in each new worker. The healthy events took 8 restarts in each of three runs. Parking takes several restarts for each event, so it cannot keep up with two a second: the worker exits until the processor is paused or fixed.
