# A late record reversed the order of two builds

- **Found by:** the simulation, once `BuildOrderChecker` compared each partition's order with the true order of deploys. `RebuildChecker` had copied the product's rule. No script, and no release had it.
- **How it showed:** In 17 of the 1,333 seeds below 6,000 that have builds, a partition numbered an older build above a newer one of its version. A rollback between them would drop the newer one's fields.
- **Cause:** A partition placed a build that it had missed by the configuration's list alone. That list can still lack a later build whose worker has reached the leader (seed 510).
  It can also have an earlier build behind the missed one, because its record was slow (1413), or because it returned after it had left the last 8 (2337).
- **Fix:** Each build has the start time of its first known worker. A missed build precedes the builds of its version that started later, unless the configuration has listed them before it.
- **Failed attempt:** Adding start times to the old rule, only for builds outside the list. That left 13 of the 17.
- **Limits:** This relies on the workers' clocks, but only where a partition has missed one build and knows another only from its worker. The checker accepts either order for two builds if the second
  started before anything had recorded the first, and for a build that left the last 8 unseen. Its restores keep the configuration, so it does not show [what a restore forgets](restore-forgets-the-order-of-builds.md).
- **Test:** `MixedCodeTest.ordersAMissedBuildAndAnUnrecordedOneByTheStartOfTheirWorkers` and `SimulationTest.ordersBuildsAsTheyWereDeployed`, whose seeds failed before the fix, and two mutants. The 2,667 seeds with builds below 12,000 pass.
- **Cost:** 7 bytes for each build in the configuration and in a partition, from feature version 2. Speed not measured.
