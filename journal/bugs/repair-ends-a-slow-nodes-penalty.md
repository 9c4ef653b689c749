# A repair ended a slow node's penalty

- **Found by** a run of `zone-loss` on separate machines (a model). It has no script.
- **Symptom:** a survivor whose host withheld a third of its cores led 3 partitions. When the repair ended, it led 6 like the others, in the middle of a deploy.
- **Cause:** any change of a node's replica count reset its penalty. That was meant for a cluster that grows, in which the node has less work afterwards.
- **Fix:** only a fall of the count resets it.
- **Test:** `SlowMachineTest.slowMachineKeepsItsPenaltyWhileARepairGivesItReplicas`
- **Cost:** none.
