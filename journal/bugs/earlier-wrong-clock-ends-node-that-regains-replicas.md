# An earlier wrong clock ended a node that regained replicas

- **Script:** `core__earlier_wrong_clock_ends_node_that_regains_replicas`. **Found by** the core tester (a model). A regression of `RunFence`, never released.
- **Symptom:** a drained node was restarted with a corrected clock. When it got replicas again, it exited with "another process has started".
- **Cause:** its peers held the start time of the earlier process, by the fast clock. That was no longer in the future, and so looked like a later start.
- **Fix:** a replica that has no state and does not know its voters, as after a move, takes the current time for its generation. Others keep the start time, so a process that hung while it opened its replicas still yields.
- **Rejected design:** peers report how long they have held a run. They forget that when they restart.
- **Test:** `RunFenceTest.fastClockOfAnEarlierProcessDoesNotEndOneThatRegainsAReplica`.
- **Cost:** of two processes with one id and no replicas, the one that opens a new replica last stays. Safety needs no clock.
