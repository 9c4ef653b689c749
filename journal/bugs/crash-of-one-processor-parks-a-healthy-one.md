# Crashes of one processor parked a healthy one

- **Found by:** The processors tester (a model).
- **Script:** `processors__crash_of_one_processor_parks_a_healthy_one`
- **How it showed:** After about ten crashes that `thumbnail` caused, a stream of `billing` was parked.
- **Cause:** Any loss during a started `SERIAL` or `EXCLUSIVE` delivery was its failure, although deliveries without a level ran beside it.
- **Fix:** Only `EXCLUSIVE` is blamed, and `ExclusiveGate` runs it beside nothing else. What waits for it is returned with the new field `declined`, and the node then prefers other workers. A node of 0.2.0 takes that for an empty result, and repeats the delivery.
- **Failed attempts and rejected fixes:** None.
- **Test:** `WorkerChoiceTest.narrowsDownTheSuspectsAndBlamesOnlyOneThatRanAlone`, which had asserted the blame at `SERIAL` and now requires none there, and `declinedDeliveryMovesToAnotherWorker`. `DeliveryExecutorTest.exclusiveDeliveryRunsBesideNoOther` and `declinesWhatWaitsForASlowExclusiveDelivery`.
- **Cost:** One more crash before an event is parked. A single worker pauses its other streams for an exclusive run, up to twice the event timeout. The wrong blame remains possible while the node or the worker is of 0.2.0. Events that end the JVM faster than they can be isolated [needed another fix](continuous-crashes-stall-a-healthy-processor.md).
