# A rollback between two builds of one version was not recognized

Script: `deploys__rollback_between_builds_of_one_version`. Left open by [the fix for versions](rollback-drops-newer-state-fields.md), whose author (a model) wrote the first test.

**How it showed.** The older build dropped the newer one's `feeCharged`, so the fee was charged twice. It also took the newer build's timer for an invoice.

**Cause.** Only `version` showed a rollback, and its default is 1.

**Fix.** A worker reports a hash of the class files beside each processor, and a partition records the builds in the order of their first connection. An older
build of the same version is treated as rolled back: it keeps unknown fields, its timers are checked, and a newer build retries its failures and rebuilds what
it has rebuilt. The hash and the order are those of an earlier, unreleased attempt.

**Rejected.** Treating any other build as rolled back would park streams after an ordinary deploy that removes a field. Giving events only to the newest build
would idle most workers during a rolling deploy.

**Still open.** A build that the cluster has not recorded, such as one that ran only before the upgrade, looks like a new one
(`RollbackStateTest.keepsAFieldOfAnotherBuildOfTheSameVersion`, expected to fail). Nothing tells it from a deploy that removes a field. Builds that differ only
in another jar count as one.

**Test.** `RollbackBuildTest`, `RerunTest.newerBuildRebuildsOnceWhatAnOlderBuildHasRebuilt` and `ProcessorFinderTest.buildIdDependsOnlyOnTheClassFiles`.

**Cost.** One command of feature version 2, one optional field of the worker protocol, and nine bytes for each timer. A worker reads its jar's directory, or
each class file of a directory, at its start. An older build has the costs of a rolled-back version, also while it overlaps a newer one. Speed not measured.
