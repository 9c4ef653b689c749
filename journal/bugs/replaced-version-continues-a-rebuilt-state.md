# A version between the rolled-back one and the running one was not parked

- **Found by:** a model that wrote the simulation's `RebuildChecker`, by reading. No script.
- **How it showed:** In a test, version 2 stored a key, version 3 replaced it, and version 1 rebuilt the state. Version 2 then continued without its key, so it would repeat a one-time effect.
- **Cause:** A decision was due only from the lowest *rolled-back* version with that `stateVersion`. A version that a higher one had replaced was not among them.
- **Fix:** A partition keeps the highest replaced version of each `stateVersion`. If any of those is above the rebuilding code, every higher version needs the decision.
- **Failed attempt:** Recording only at a change of `version` missed one that was registered again with another `stateVersion`, which seed 11982 showed.
- **Test:** `MixedCodeTest.replacedVersionIsParkedIfARollbackHasPassedIt`, seen to fail without the fix, that seed in `SimulationTest`, and the mutant `REPLACED_VERSION_CONTINUES_A_REBUILT_STATE`.
- **Cost:** A few bytes in the header for each `stateVersion`. More streams can wait for a decision.
