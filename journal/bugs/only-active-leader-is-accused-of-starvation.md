# The only active leader was accused of starvation

- **Found by** a tester (a model), in the source. Shown in a unit test, not on real processes. A regression of [the rule for starved nodes](starved-node-keeps-its-leaders.md), never released.
- **Symptom:** on disks or a network that are slow for all nodes, the one node with traffic counted as sick as soon as its event loops stalled for 10 ms.
- **Cause:** a node without commits has a mean commit time of 0, so any commit of 100 ms was four times as long as theirs.
- **Fix:** a node's commit time counts as at least its response time. A starved sole leader is still found.
- **Tests:** `HealthTrackerTest.onlyActiveLeaderIsNotUnhealthyForASlownessOfAllNodes`, and `onlyActiveLeaderThatIsStarvedOfCpuIsUnhealthy` as its control.
- **Cost:** none.
