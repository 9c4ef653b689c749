# A resumed provider's backlog delayed appends

- **Source:** a model tester, on five separate machines. It has no script, but [an experiment](../experiments/stable-under-load/resume-backlog.py) resumes such a backlog on one machine.
- **Symptom:** four providers were resumed with 165,000 open obligations. The append p99 rose from 0.1 s to 4.7 and 8.2 s, and the nodes' connections used up the mock's 20,000 file descriptors.
- **Cause:** by the code, the backlog took every permit at once. Its attempts lengthened each round of the log, the slow commits raised the permit limit, and the fixed admission window then admitted fewer appends than arrived.
- **Fix:** beside appends, obligations over 5 s old start only while the log's commands and the provider's calls in flight number under 512, or at 1.25 times the rate of new obligations. The window [grows with the commit time](../stable-under-load.md). The run on separate machines was not repeated.
- **Unchanged:** the connections. The experiment has about 10,000 at its peak, as before. That breaks no promise: without `concurrency`, [the manual](../../docs/reference/scheduling.md#limits) allows its three nodes about 12,000 calls in flight, each of which needs a connection. Five nodes may have 20,480 calls to four providers even at the lowest default. A lower default would slow every backlog of a slow provider.
- **Test:** `OverloadTest.startsFewCallsOfABacklogInEachRoundBesideAppends`, `keepsFewCallsOfABacklogInFlightBesideAppends` and `admitsMoreAppendsAtATimeWhileCommitsAreSlow`.
- **Cost:** on a busy partition, a backlog drains more slowly, and a send can wait up to 5 s after it has its permit.
