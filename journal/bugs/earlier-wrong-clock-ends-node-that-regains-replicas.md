# An earlier wrong clock ended a node that regained replicas

- **Script:** `core__earlier_wrong_clock_ends_node_that_regains_replicas`. **Found by** the core tester (a model). A regression of `RunFence`, never released.
- **Symptom:** a drained node was restarted with a corrected clock. When it got replicas again, it exited with "another process has started".
- **Cause:** its peers held the start time of the earlier process, by the fast clock. That was no longer in the future, and so looked like a later start.
- **Fix:** a replica that has no state and does not know its voters, as after a move, takes a generation above that of a held run with its own disk id, and does not exit.
- **Failed attempt:** such a replica took the current time for its generation. That let [a hung process end its replacement](process-that-hung-at-its-start-ends-its-replacement.md).
- **Rejected design:** peers report how long they have held a run. They forget that when they restart.
- **Test:** `RunFenceTest.fastClockOfAnEarlierProcessDoesNotEndOneThatRegainsAReplica`.
- **Cost:** of two processes on block-level images of one disk, the one that opens a new replica last stays. Safety needs no clock.
