# A late record reversed the order of two builds

- **Found by:** the simulation, once `BuildOrderChecker` compared each partition's order with the true order of deploys. `RebuildChecker` had copied the product's rule. No script, and no release had it.
- **How it showed:** In 17 of the 1,333 seeds below 6,000 that have builds, a partition numbered an older build above a newer one of its version. A rollback between them would drop the newer one's fields.
- **Cause:** A partition placed a build that it had missed by the configuration's list alone. That list can still lack a later build whose worker has reached the leader (seed 510).
  It can also have an earlier build behind the missed one, because its record was slow (1413), or because it returned after it had left the last 8 (2337).
- **Fix, for the first case:** Each build has the start time of its first known worker. A missed build also precedes the builds of its version that the list lacks and that started later. That relies on the workers' clocks.
- **Attempt for the other two, undone:** Ordering by start times alone passed the 2,667 seeds with builds below 12,000. But [a worker's fast clock then reversed two builds](worker-clock-outweighs-recorded-order-of-builds.md) that the list had in order.
  A slow record and a fast clock give a partition the same list and times, and need opposite orders. A returning build could be told apart by its two start times, which was not tried.
- **What the checker accepts:** The list's order in those two cases. Either order if the second build started before anything had recorded the first, or if the first left the last 8 unseen.
  Its restores keep the configuration, so it does not show [what a restore forgets](restore-forgets-the-order-of-builds.md).
- **Tests:** `MixedCodeTest.ordersAMissedBuildAndAnUnrecordedOneByTheStartOfTheirWorkers` and `SimulationTest.ordersBuildsAsTheyWereDeployed`, which failed before the fix, and two mutants.
  `MixedCodeTest.missedBuildStaysNewerThanAnEarlierOneWhoseRecordFollowsIt` is expected to fail.
- **Cost:** 7 bytes for each build in the configuration and in a partition, from feature version 2. Speed not measured.
- **Closed in 0.4.0:** [Builds no longer have an order](../deploys-without-an-order-of-builds.md). `TimerOwnershipTest.protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow` passes.
