# A missed rolling deploy reverses two recorded builds

- **Script:** `undo__missed_rolling_deploy_reverses_two_recorded_builds`
- **Found by:** a tester of the fixes for the order of builds (a model). Release 0.2.0 has no order of builds, so it drops the fields after every such rollback.
- **How it shows:** A partition has no quorum while two builds of one version first connect, and both have a worker when it resumes. A rollback then dropped a field in 5 to 18 of 64 streams.
- **Cause:** Both workers reach the leader before the configuration. `Builds.applyBuilds` numbers them as they connect, and a known build is never renumbered, because checkpoints store its number.
- **Two attempts, both undone.** In each, a new build gets no number and no events until the partition's configuration lists it:
  1. if the partition knows another build of its version ([patch](../experiments/wait-for-build-record.patch));
  2. only while an unlisted build of its version, which connected earlier, has a worker ([patch](../experiments/wait-beside-unlisted-build.patch)). One of the two then always runs.

  | One run each | Unchanged | Attempt 1 | Attempt 2 |
  |---|---|---|---|
  | The script: streams of 64 that lose the field | 5 | 0 | 0 |
  | `recordedOrderOutweighsTheOrderOfConnections` | fails | passes | passes |
  | `keepsTheOrderOfConnectedBuildsIfTheOlderOneIsRecordedLast` | passes | fails | fails |
  | Other failures among the 57 cases of `MixedCodeTest` | 0 | 18 | 9 |
  | `SimulationTest`, and the two other `undo__` scripts on the order of builds | not run | pass | pass |

- **Why they were undone:** Both move the loss to another case. A partition that sees an ordinary rolling deploy has the right order today, even if the older build's record is slow. With either wait it takes
  [the list's wrong order](late-record-reverses-two-builds.md), and the rollback is not recognized. `BuildOrderChecker` accepts the list's order there, so the simulation cannot show that.
  Both also hold back a new build during an outage of the metadata group. Most cases of `MixedCodeTest` record no build, as in such an outage; their failures were not analyzed one by one.
- **Why start times do not settle it, by reasoning:** Suppose that X connects, then Y, and the list has Y before X, with an earlier start time. Either Y is older and the partition missed its deploy,
  or X is older, its clock is fast, and both were recorded at once after an outage of the metadata group. The partition gets the same hellos and the same list, and needs opposite orders.
- **Not tried:** A wait only in a leader's first seconds, until its node's metadata has caught up. It would use the one difference, the partition's own outage, but would delay workers after leader changes.
- **Workaround:** Raise `version` with each release.
- **Tests:** `MixedCodeTest.recordedOrderOutweighsTheOrderOfConnections` is expected to fail. A fix must also pass `keepsTheOrderOfConnectedBuildsIfTheOlderOneIsRecordedLast`.
- **Closed in 0.4.0:** [Builds no longer have an order](../deploys-without-an-order-of-builds.md). `TimerOwnershipTest.protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow` passes.
