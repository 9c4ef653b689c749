# A returning build outranked a missed one after builds of another version

- **Script:** `undo__returning_build_outranks_missed_one_after_another_version`
- **Found by:** the tester of [the fix for late records](late-record-reverses-two-builds.md) (a model), of which it was a regression. No release had it.
- **How it showed:** A build of version 1 ran, then 8 of version 2. A partition missed a newer build of version 1 and the rollback to the first. A later rollback dropped a field in 17 to 24 of 64 streams.
- **Cause:** A missed build had to follow only the previous configuration's builds of its own version. There were none, so the old build that was listed again became its successor.
- **Fix:** A missed build follows the previous configuration's builds of all versions again, as before start times.
- **Attempt, undone:** Letting a build of another version be the successor too, as before start times. Simulation seeds 3987, 5364 and 9267 then failed with "older build counts as newer".
- **Test:** `MixedCodeTest.missedBuildStaysNewerThanOneThatReturnsAfterAnotherVersion`, seen to fail without the fix.
- **Cost:** None known. Speed not measured.
