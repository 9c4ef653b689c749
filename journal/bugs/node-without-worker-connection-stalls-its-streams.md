# A node that no worker could reach kept its leaders

- **Found by:** The processors tester (a model).
- **Script:** `processors__node_without_worker_connection_stalls_its_streams`
- **How it showed:** With the route from the workers to one node broken, a quarter of the events were never processed, and no node was reported as sick.
- **Cause:** A leader dispatches only to the workers of its own node, and `HealthTracker` did not look at workers.
- **Fix:** A node gets no leader while another node has a worker for the registered version of a processor and it has none (`WorkerCoverage`). After 2 s it is sick, and `sick_reason` names the processors and its URL. Without a worker on any node, as in a deploy, none is sick. If every node lacks some processor, all are sick, no leader moves, and each reason says what is missing.
- **Failed attempts and rejected fixes:** None.
- **Test:** `HealthTrackerTest.nodeThatAloneHasNoWorkerOfTheRegisteredVersionIsUnhealthy` and `deployMakesNoNodeUnhealthyButOneWithoutAWorkerGetsNoLeader`.
- **Cost:** Workers that reach only one node draw all leaders to it. A node of 0.2.0 lacks the rule, and can hand a leader back during an upgrade. Speed was not measured.
