# Four leads about workers

Model testers and a second reader named them. None has a script.

| Lead | Finding | Test |
|---|---|---|
| Above 400 computing handlers a core, the timeout's clock stops | True: the wait for a core was rounded up to the whole interval. It is now rounded down | `DeliveryExecutorTest.computingEventTimesOutHoweverManyShareItsCore` |
| All processors share one limit of the heap | True: one processor's blocked large states made the worker decline every delivery of the others from 8 KiB on. The processors now also divide a tenth of the heap equally. A delivery that is larger than its processor's part still waits | `DeliveryExecutorTest.blockedLargeStatesOfOneProcessorLeaveMemoryForAnother` |
| A reset is no longer covered by `handlesStartedBeforeTheClose` | The race that the half-close had removed was a bug. A failed write closed the socket before the node had read the worker's last messages, so a crash could go uncounted. Now only a read or the timeout closes it | `WorkerGatewayTest.handlesStartedBeforeAResetThatAWriteFindsFirst` |
| A worker that reaches one node makes the others sick | Intended, from the code: a leader dispatches only to its own node's workers, so [the streams of the others would stall](node-without-worker-connection-stalls-its-streams.md). Sickness only moves leaders, and `sick_reason` names the cause | `HealthTrackerTest.nodeThatAloneHasNoWorkerOfTheRegisteredVersionIsUnhealthy` |

The cost of the fixes was not measured. Deliveries can take 50% of a worker's heap instead of 40%.
