# After a rollback and a rerun, a later version never charged its one-time fee

Script: `deploys__later_build_rebuilds_state_without_new_state_version`, which runs builds, and with `--versions` versions. Found for builds by the tester of the deploy fixes (a model).

**How it showed.** Version 3 rebuilt the state at its first event. That set its `fee_charged`, and recorded no obligation.

**Cause.** Any rebuild by rolled-back code made the next higher version [repeat it](rerun-after-rollback-drops-newer-state.md).

**Fix.** It is repeated only if newer code had changed that stream's state, and the rerun did not reproduce the state. A rerun sums the hashes of the entries that it deletes and stores.

**Left to [a later fix](later-build-loses-fee-after-corrective-rerun.md).** If the rerun did change the state, the next higher version rebuilt it, and a one-time fee that this version introduced was lost. Without that rebuild, a version that
keeps the rolled-back version's fee charges it twice. Keeping the keys that the older code did not write would keep a bad version's wrong values. Deleting new keys after the rebuild would leave
the values that were derived from them, and does not reach a new field.

**Test.** `MixedCodeTest.laterCodeKeepsAStateThatARerunHasReproduced` and `newerCodeKeepsTheRebuiltStateOfAStreamThatItHasNotChanged`.
`RerunTest.higherVersionRebuildsOnceWhatRolledBackCodeHasRebuilt` had no state that could be lost, and now has one. `DeployChecker` accepted a repeated rebuild after any commit by older code.
It now refuses every rebuild but those for a state version, and those after older code has rebuilt what a higher version wrote.

**Cost.** A rerun hashes each entry that it deletes or stores. Speed not measured.
