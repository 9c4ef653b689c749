# An upgrade next to a deploy omitted a waiting event

Simulation seed 1000330257, as `event is lost by a commit`, in a run of fresh seeds. It has no script. The [record of types at an upgrade](upgrade-omits-a-waiting-event-of-a-dropped-type.md) is new in feature version 4, so no release has the bug.

**How it showed.** An event waited for a worker. One configuration brought a partition both feature version 4 and a deploy, whose code never ran. A further deploy added the event's type, and passed over the event. The manual gives waiting events to the next code that runs, so the checker was right, and is unchanged. The seed's restore and pause were not needed.

**Cause.** The deploy and the upgrade each recorded an entry of replaced types for the same generation. `AddedTypes.recordBacklog` takes each closed entry after the first for code that has run, so it closed the range of the waiting events.

**Two siblings,** found by reading the code and shown by tests:

- If that one configuration added a type, the upgrade's entry included it. The type then ran earlier events of a backlog that had a worker.
- A deploy before the upgrade, followed by an append, moves a stream's absence offset past the events that waited. Nothing had recorded them, so a deploy after the upgrade omitted them, even if no worker had run in between.

**Fix.** The upgrade adds the former types to the deploy's entry, so a generation has one entry. If no worker has run since the last handover before the upgrade, the entry is open: the whole backlog goes to the first code that runs. Opening it for every absent processor lost: an operator who stops the workers for the upgrade and then adds a type would run the earlier events of parked streams.

**Test.** In `UpgradeBacklogTest`, `runsTheEventIfOneConfigurationHasTheUpgradeAndADeploy`, `addedTypeRunsNoEventOfTheBacklogThatHadAWorker` and `runsTheEventAfterADeployHasMovedTheAbsenceOffset` fail without the fix. The class now starts from a store that has only its first version. Before, the fixture's initial declaration counted as a former one, which covered every type.

**Cost.** If a deploy from before the upgrade has never had a worker, a type that is added before the first worker runs also reaches the backlog from before the absence, as in 0.4.0. No format changes.

**Runs.** The seed passes, and 490 fresh seeds had no violation: 300 from 1000731000, 100 from 731000, 60 from 9000731000 and 30 from 800731000.
