# A slow node kept a last leader that it could not carry

- **Found by** a run of `zone-loss` on separate machines (a model). It has no script.
- **Symptom:** a node whose host withheld half of its cores had a penalty of 2 and led one partition for 75 s. That partition fell 32 s behind. The node's probes were mostly fast enough for it to count as healthy.
- **Cause:** the penalty never rose for a single leader, which may be a hot partition.
- **Fix:** a node that has a penalty is also slow if its commits take 120 ms and four times those of the others. That moves its last leader. It is tried again after a wait that doubles.
- **Tests:** `SlowMachineTest.slowMachineThatCannotCarryOneLeaderGetsNoneAndIsRarelyTried`, and its control `onlyLeaderOfANodeWithoutAPenaltyStaysHoweverSlowlyItCommits`.
- **Not shown:** the run did not record that node's commit time. The limit is just below the 137 ms from which [a partition fell behind](../zone-loss.md#attempts) at that rate. The fix has run only in the simulation.
- **Cost:** none.
