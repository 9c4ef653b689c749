# A starved metadata leader was found late

- **Found by** `gray-failure`, whose case `cpu_starvation` took 12,523 ms on a busy machine against a floor of 5,000. It has no script.
- **Symptom:** in a repeat, the slowest effect took 5.7 s, and the node was found sick about 5.5 s after the fault began. Until then, it also delayed the permits of the other nodes.
- **Cause:** the probes sample one event loop every 200 ms, and see one wait for a core each. The scheduler serves a thread that has slept at once, so most probes were fast.
- **Fix:** a node reads from Linux how long all of its loops ran and waited in the run queue. It is sick after one second in which those waits slow its loops four times as much as the others'.
- **Test:** `HealthTrackerTest.findsAStarvedNodeByItsRunQueueWithinASecond`. [The measurements](../saturated-or-sick.md#a-starved-node) are of real processes.
- **Cost:** two fields of the status, and one read of `/proc` for each loop every 200 ms. Other systems have only the earlier rules.
