# A rerun by rolled-back code dropped the newer version's state

Script: `deploys__rerun_after_rollback_drops_newer_state`. Found by the tester of the deploy fixes (a model).

**How it showed.** The newer version returned, missed its `fee_charged` key, and charged the fee again.

**Cause.** The rerun discarded the whole state, the older code rebuilt only its own keys, and nothing rebuilt the others.

**Fix.** A rebuild's commit by older code stores the lowest higher version in the checkpoint. Before a worker of at least that version gets an event of the
stream, it rebuilds the state. The worker's version decides, because it can get events before its registration. That rebuild [now waits for an operator](later-build-loses-fee-after-corrective-rerun.md).

**Failed attempt.** Counting higher versions of another `stateVersion` too caused needless rebuilds, which the simulation's model of deploys reported.

**Simulation.** The rule also covers a rebuild for a new `stateVersion` that older code has run. `DeployChecker` knew only rebuilds at such a change (seeds 243, 876
and 951), and now expects the exact fold from the repeated rebuild, which it accepts only after a commit by rolled-back code.

**Rejected.** Keeping unknown keys through the reset would keep the wrong values of a bad version.

**Test.** `RerunTest.higherVersionRebuildsOnceWhatRolledBackCodeHasRebuilt`.

**Cost.** One more rebuild of such a stream. As after a change of `stateVersion`, it also folds the events that only the older code processed, and records no
obligation for them. One stored field of feature version 2. Speed not measured.
