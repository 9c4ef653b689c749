# A process that hung at its start ended its replacement

- **Script:** `replicas__process_that_hung_at_its_start_ends_its_replacement`. **Found by** the replica tester (a model). A regression of [the fix for a wrong clock](earlier-wrong-clock-ends-node-that-regains-replicas.md), never released.
- **Symptom:** a process with an empty disk hung before it opened its replicas, and was replaced. When it resumed, the healthy replacement exited. With another node down, partitions stayed down.
- **Cause:** every replica without a state, in a group that had ever moved, took the current time for its generation, and so outranked a process that had started later.
- **Fix:** a generation starts from the process's start time again. Such a replica overrides a higher one only if that run had its own disk id.
- **Rejected design:** the current time only during an unfinished move. A resumed process can have old metadata, and its replacement can be in the middle of a move.
- **Test:** `RunFenceTest.processThatHungBeforeOpeningAMovedReplicaExits`. The test of the wrong clock asserted that the first generation was high enough. It now asserts that the process goes on, and that its peer holds its run.
- **Cost:** a drained node with a corrected clock and a new disk exited once, until [a later fix](wrong-clock-on-an-earlier-disk-ends-node-that-regains-replicas.md).
