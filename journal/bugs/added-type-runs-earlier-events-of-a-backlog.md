# An added type ran the earlier events of a backlog

`repro/deploys__added_type_causes_effects_for_earlier_events.py`, from the tester of deploys (a model).

**How it showed.** A deploy added `renewal`. A parked stream then charged a renewal that another processor had charged.

**Cause.** A handover kept the cursor of a backlog, and deliveries filtered all of it by the new types.

**Fix.** `AddedTypes` records the replaced types in the deployment, and copies them into a checkpoint with the offsets of its backlog. An event that waited for a worker counts as declared by each declaration up to the first that ran. If a rebuild has begun since, the other events build state without output, as they do in a stream that was not behind.

**Wrong guesses.** The simulation refuted two simpler rules. Omitting such events after a rebuild left them out of the state. Recording only changes of `eventTypes` lost an event of a rolled-back type.

**Test.** `LaterOutputTest.addedTypeRunsOnlyTheEventsThatWaitedForAWorker` and `rebuildIncludesTheBacklogOfAnAddedTypeWithoutItsOutput`. The simulation's `DeployChecker` no longer excuses a backlog.

**Cost.** Up to 32 sets of types in a deployment and in a checkpoint that is behind. Beyond that, the oldest two are merged, which can run such an event as before.
