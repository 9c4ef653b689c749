# Accepted lanes without room were not polled beside a backlog of sends

- **Found by:** the tester of the rotation (a model), as a lead. `BacklogTest` reproduced it.
- **How it showed:** After a restart, 44 of 100 pending jobs got no poll while unsent lanes filled the table.
- **Cause:** The rotation needs over half of the table to be idle, and unsent lanes never are.
- **Fix:** Accepted heads take turns in a reserve with a rotation of its own. Sharing the idle lanes of the table between two rotations would let either starve the other.
- **Test:** `BacklogTest.untrackedAcceptedLanesArePolledBesideABacklogOfSends`
- **Cost:** Memory for up to a sixteenth more lanes than a provider's fixed part. Speed was not measured.
- **Changed test:** `BacklogTest.resolutionWaitsForAFormerLeaderBesideAFullLaneTable` now fills the reserve too. Otherwise its lane was tracked, and its mutant survived.
