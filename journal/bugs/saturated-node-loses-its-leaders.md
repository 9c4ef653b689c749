# A saturated node lost its leaders, which saturated the next node

- **Found by** the runs of `zone-loss` on separate machines (a model). It has no script. The causes are from reading, and each is shown in a unit test.
- **Symptom:** two of four survivors led 22 of 24 partitions. The others had been accused of not reaching a provider, or found starved.
- **Causes:**
  - A reply that waited in a socket for a busy event loop counted as a call without an answer.
  - A call whose send lease ended during a slow commit counted as a failure of the whole account, although it had an open connection.
  - A node whose threads waited 10 ms for a core was starved if it committed four times more slowly than the others, even if they had no cores for its work.
  - A new worker had 2 s to connect to a node, however late that node's event loops read its messages.
- **Fix:** a node [records and reports the missing facts](../saturated-or-sick.md): when its loops last polled their sockets, whether an unsent call had a connection, and how much CPU time it gets.
- **Tests:** `ProviderReachTest.repliesThatTheEventLoopHasNotPolledAccuseNoNode` and `sendLeasesThatEndOnAnOpenConnectionAccuseNoNode`,
  `HealthTrackerTest.saturatedNodeIsNotUnhealthyWhileTheOthersHaveNoSpareCores` and `workerGetsMoreTimeToConnectToANodeThatPollsLate`. Their controls are beside them.
- **Cost:** three fields of the status, and one task for each event loop every 200 ms. A node whose calls really fail is found later by the delay of its slowest loop.
