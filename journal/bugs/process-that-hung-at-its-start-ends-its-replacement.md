# A process that hung at its start ended its replacement

- **Script:** `replicas__process_that_hung_at_its_start_ends_its_replacement`. **Found by** the replica tester (a model). A regression of [the fix for a wrong clock](earlier-wrong-clock-ends-node-that-regains-replicas.md), never released.
- **Symptom:** a process with an empty disk hung before it opened its replicas, and was replaced. When it resumed, the healthy replacement exited. With another node down, partitions stayed down.
- **Cause:** every replica without a state, in a group that had ever moved, took the current time for its generation, and so outranked a process that had started later.
- **Fix:** a generation starts from the process's start time again. Such a replica overrides a higher one only if that run had its own disk id.
- **Rejected design:** the current time only during an unfinished move. A resumed process can have old metadata, and its replacement can be in the middle of a move.
- **Test:** `RunFenceTest.processThatHungBeforeOpeningAMovedReplicaExits`. The test of the wrong clock asserted that the first generation was high enough. It now asserts that the process goes on, and that its peer holds its run.
- **Cost, and what stays open:** a drained node whose clock was ahead, and which starts with a corrected clock and a new disk before that time has come, exits once when it regains a replica. A restart ends that.
  Its peers hold a run on another disk, with a generation between its start and now, exactly as after a replacement, and there the process has to exit.
  Telling them apart needs more than the runs, such as whether the other process is alive. `RunFenceTest.fastClockOnAnEarlierDiskDoesNotEndAProcessThatRegainsAReplica` is expected to fail.
