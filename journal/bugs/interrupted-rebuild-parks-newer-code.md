# An interrupted rebuild parks the code that began it (open)

- **Found by:** `history_load.py --nodes 5`, whose checker reported 15 parked streams, and a model that read the record. No release had it.
- **How it shows:** Version 4 changed `stateVersion` and ran for 4 s. Version 3, with the same `stateVersion`, took over. When version 4 returned, streams parked with "Rolled-back code has rebuilt the state", although no rerun had selected them.
- **Cause, from reading and the test:** The first commit of a rebuild makes its version the state's newest writer. Older code that finishes the rebuild then counts as having dropped that writer's state.
- **Not tried:** not counting a writer that has only rebuilt. `retry-parked` ends the wait.
- **Test:** `MixedCodeTest.newerCodeIsNotParkedIfItHadOnlyBegunTheRebuildOfItsStateVersion`, expected to fail. `history_check.py` does not excuse it.
