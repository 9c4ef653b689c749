# A rollback between two builds of one version was not recognized

Script: `deploys__rollback_between_builds_of_one_version`. Left open by [the fix for versions](rollback-drops-newer-state-fields.md), whose author (a model) wrote the first test.

**How it showed.** The older build dropped the newer one's `feeCharged`, so the fee was charged twice. It also took the newer build's timer for an invoice.

**Cause.** Only `version` showed a rollback, and its default is 1.

**Fix.** A worker reports a hash of its class files, and a partition numbers the builds in the order of their first connection. Checkpoints, entries and timers store
the newest version and build that wrote them, and the rollback rules compare with those. Failed events and rebuilds go to the newest build that has a worker.
My first version left an event parked if the older build had failed it while the newer one was silent.

**The first attempt was undone.** It flagged every stream once a newer build had connected. The tester of the change (a model) showed four bugs in ordinary deploys.
All four also existed for versions, and each has its own file:
[a lost fee](later-build-rebuilds-state-without-new-state-version.md), [an event that never parks](failing-event-never-parks-beside-second-build.md),
[a needless park](rollback-of-jar-parks-unchanged-processor.md) and [a rebuild without end](two-builds-repeat-a-rebuild-without-end.md).

**Rejected.** Always keeping unknown fields needs no order. But where an object may have been replaced, it must either park an ordinary deploy that removes a field, or guess.
It would also revive stale values when a name is reused, and does nothing for timers.

**Assumption.** A build that the cluster has never seen counts as new. Its class without a field is exactly that of a deploy which removes the field.

**Test.** `RollbackBuildTest`, `MixedCodeTest`, and `RollbackStateTest.keepsAFieldOfAnotherBuildOfTheSameVersion`. That test ran both builds as one class, and the older one
for the first time, which is a forward deploy. It now deploys the older build, the newer one, and the older one again, with the same assertion.

**Cost.** One command and several fields of feature version 2: 9 bytes in a commit that changes state, and a few bytes in each checkpoint and stored object. A worker reads each jar's
directory once more at its start. A permanent return to an earlier build needs a higher version. Speed not measured.
