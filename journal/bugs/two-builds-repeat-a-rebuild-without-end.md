# A standby made the registered version restart its rebuild

Script: `deploys__two_builds_repeat_a_rebuild_without_end`. Found for builds by the tester of the deploy fixes (a model). For versions, a test reproduced it.

**How it showed.** Each time that the registered version's worker restarted, its rebuild began again at the first event.

**Cause.** A lower version on standby continued the rebuild meanwhile, and a higher version repeats a rebuild by older code.

**Fix.** A version below the registered one gets no rebuild. Of several builds, the newest responsive one gets it.

**Test.** `MixedCodeTest.rebuildEndsAlthoughAStandbyRunsBetweenItsDeliveries` and `newestBuildTakesEveryRetryAndRebuild`.

**Cost.** After a rollback, a rebuild waits for the registration, about 5 s. While two builds are connected, only the newer one's workers rebuild.
