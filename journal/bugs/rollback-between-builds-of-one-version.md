# A rollback between two builds of one version is not recognized (open)

Script: `deploys__rollback_between_builds_of_one_version`. Left open by [the fix for versions](rollback-drops-newer-state-fields.md), whose author (a model) wrote the first test.

**How it shows.** The older build drops the newer one's `feeCharged`, so the fee is charged twice. It also takes the newer build's timer for an invoice.

**Cause.** Only `version` shows a rollback, and its default is 1.

**The attempt that was undone.** In [build-order.patch](../experiments/build-order.patch), a worker reports a hash of its class files, and a partition orders the builds by their first
connection. An older build counts as rolled back. That passed the script, but the tester of the change (a model) showed four new bugs in ordinary deploys, one of them a lost effect:

| Script | What happened | The tester's remedy |
|---|---|---|
| `deploys__later_build_rebuilds_state_without_new_state_version` | After a rollback and a rerun, any later build rebuilt the state, and its one-time fee was never charged | Rebuild only if the older code's rebuild has dropped something |
| `deploys__failing_event_never_parks_beside_second_build` | A failing event alternated between two builds, and its count stayed 1 | Restart the count only towards a newer build |
| `deploys__rollback_of_jar_parks_unchanged_processor` | A field that an earlier deploy had removed counted as newer code's | Store in each checkpoint the newest build that has committed to it |
| `deploys__two_builds_repeat_a_rebuild_without_end` | Two builds reset each other's rebuild | Give a rebuild only to the newest build |

These scripts pass without the patch, and a next attempt must keep them passing. The same four may apply to a rollback of `version`, which was not tried.

**Rejected.** Treating any other build as rolled back would park streams after an ordinary deploy that removes a field.

**Test.** `RollbackStateTest.keepsAFieldOfAnotherBuildOfTheSameVersion`, and the script. Both are expected to fail.
