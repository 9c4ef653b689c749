# New streams wait behind the rebuilds of all idle streams (fixed)

- **Found by:** a tester of the core (a model). 0.2.0 has it too.
- **How it shows:** After a rolling deploy with a new `stateVersion` and 20,000 idle streams of 20 events, the effect of a new stream took 9 to 39 s. On 0.2.0 it took 8 to 36 s.
- **Cause:** `BackfillRunner` wakes 2,000 streams a second in each partition, whatever the workers' pace. They fill the workers' credit and the one queue of ready hosts.
- **Rejected at first:** A second queue does not free the credit. Pausing the pass while hosts wait would let another processor's backlog stop it, and with it the events that idle streams have inherited. It needs a limit on the woken hosts of each processor.
  Waiting only for the rebuilds of the last page would be small, but all processors share the pass, so one slow rebuild would delay the others' inherited events. A timeout on that wait would bring back the bug with slow workers.
- **Fix:** A second queue with a credit of its own, and a bound on its commands in the log. See [the dispatcher's design](../worker-protocol.md).
- **Tests:** `MixedCodeTest.newStreamDoesNotWaitForTheRebuildsOfMostIdleStreams`, `WorkerCreditTest.newEventsPrecedeTheRebuildsOfIdleStreams`.
