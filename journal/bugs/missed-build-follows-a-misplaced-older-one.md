# A missed build followed an older one that was misplaced

- **Script:** `undo__missed_build_follows_a_misplaced_older_one`
- **Found by:** the tester of [the fix for workers' clocks](worker-clock-outweighs-recorded-order-of-builds.md) (a model), of which it was a regression. No release had it.
- **How it showed:** A partition missed the deploys of A, B and C, and then the workers of C and A connected, in that order. A rollback from C to B dropped a field in 9 to 24 of 64 streams.
- **Cause:** B had to follow every build that the configuration lists before it. A was [already misplaced behind C](missed-rolling-deploy-reverses-two-recorded-builds.md), so B was too.
- **Fix:** That bound applies only to a successor that start times choose. Among listed builds, the rule is again that from before start times.
- **Test:** `MixedCodeTest.missedBuildPrecedesItsSuccessorIfAnOlderWorkerHasConnectedLast`, seen to fail without the fix.
- **Cost:** None known.
