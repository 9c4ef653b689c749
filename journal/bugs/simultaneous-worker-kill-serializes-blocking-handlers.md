# One SIGKILL of all workers serialized blocking handlers

- **Found by:** The processors tester (a model).
- **Script:** `processors__simultaneous_worker_kill_serializes_blocking_handlers`
- **How it showed:** With four workers and 800 streams in a handler of 1 s, the resume p99 was 12 to 21 s.
- **Cause:** The node gave the deliveries of one dead worker to the next, and each further close raised their isolation.
- **Fix:** `SuspectRange` counts the loss of a worker that was already connected at the last loss only if it had started the delivery, and at `PARALLEL` only the third. The loss of a draining worker never counts. It needs nothing of workers, so it also holds with those of 0.2.0.
- **Failed attempts and rejected fixes:** A time window was rejected: an event that kills at once would end every worker within it. Tracing every `PARALLEL` delivery would add two socket writes to each one in a deploy, so only those that were lost twice are traced.
- **Test:** `WorkerChoiceTest.simultaneousKillOfAllWorkersCountsAsOneLoss`, `rollingKillOfFourWorkersCountsAsOneLoss` and `lossOfADrainingWorkerRaisesNoIsolation`. `eventThatEndsEachWorkerAtOnceFailsBeforeAllAreLost` guards the bound.
- **Cost:** An event that ends the JVM ends up to two more workers before it is isolated. A rolling SIGKILL of many workers can still take some deliveries to `GROUP`. Speed was not measured.
