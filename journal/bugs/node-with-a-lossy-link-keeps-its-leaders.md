# A node with a lossy link kept its leaders

- **Found by** a load test on five separate machines (a model). It has no script, but is the case `lossy_link` of `gray-failure`.
- **Symptom:** one node lost 5% of its packets and delayed the rest by 50 ms. It was never reported as sick, and the append p99 climbed to 4 and 8 s.
- **Cause:** a node was slow from a response time of 100 ms. Its probes are small and rarely lost, so they took 50 ms, while every commit waited for some lost packet.
- **Fix:** a node reports its shortest recent round trips, and by how much they have risen. It is sick if they take 25 ms and four times those of the others, and either they have risen by as much or its commits are slow.
  See [the design](../saturated-or-sick.md#a-bad-link).
- **Tests:** `HealthTrackerTest.nodeWhoseLinkHasDegradedIsUnhealthyWithinThreeSecondsAndUntilItRecovers` and `nodeInADistantRegionIsUnhealthyOnlyIfItsCommitsAreSlow`, with two controls.
- **Cost:** two fields of the status. A node whose route becomes 25 ms longer for good is sick until it restarts.
