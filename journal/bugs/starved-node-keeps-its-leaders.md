# A node that was starved of CPU kept its leaders

- **Found by** the audit and the chaos runs (models); numbers 16 and 17 of the known bugs.
- **Symptom:** on too few cores, a starved node was found sick late or not at all, and a chaos run missed its recovery deadline. Nothing was lost.
- **Cause:** a probe waits for a core once, and a commit many times. With one node on a core beside 16 busy loops and 30,000 events/s, its response time was mostly 25 to 90 ms,
  under the threshold of 100. Its commits took 50 to 500 ms, and those of the others 5 to 15 ms.
- **Fix:** the commit time counts while both it and the event loop stall stand out from the other nodes'. A busy loop has no stall, so a hot partition accuses nobody, and neither does an overload of all nodes.
- **Failed attempt:** counting the time of preempted tasks accused healthy nodes too.
- **Not shown:** a gain on real processes. At 22,500 events/s the node was sick after about 5 s with and without the rule, by a spike of its response time (one run each, on an overloaded machine).
  At 6,000 events/s it keeps its leaders, and commits in about 25 ms. No healthy node was accused. The chaos run was not repeated on too few cores.
- **Tests:** `HealthTrackerTest.nodeThatIsStarvedOfCpuIsUnhealthy`, whose figures are chosen, and two controls beside it.
- **Cost:** none.
