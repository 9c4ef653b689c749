# A wrong clock on an earlier disk ended a node that regained replicas

- **Script:** `core__earlier_wrong_clock_ends_node_that_regains_replicas --new-disk`. **Found by** the author of [the fix for a hung process](process-that-hung-at-its-start-ends-its-replacement.md) (a model). Never released.
- **Symptom:** a drained node whose clock was ahead got a corrected clock and a new disk. When it regained a replica, it exited with "another process has started".
- **Cause:** its peers held a run on another disk, with a generation between the node's start and the current time, as they do after a replacement.
- **Fix:** a peer stores when it first heard of a run, by its own clock, and passes that on. A run that was heard of before a process started is no later start, so an added replica takes a generation above it.
- **Test:** `RunFenceTest.fastClockOnAnEarlierDiskDoesNotEndAProcessThatRegainsAReplica`. Its peer used to hear of the earlier process after the later one had started, which the two processes of this bug cannot cause. It now hears of it before. The script fails on `592f4616` and passes now.
- **Cost:** one optional field. If a peer's clock is far behind, a hung process that opens an added replica can outlast its replacement. Safety needs no clock.
