# A failing event never parked while a standby ran between its tries

Script: `deploys__failing_event_never_parks_beside_second_build`. Found for builds by the tester of the deploy fixes (a model). For versions, a test reproduced it.

**How it showed.** The registered version's worker restarted after each try. A lower version on standby tried the event meanwhile, and the count stayed 1.

**Cause.** Another version restarts the count, and a compatible one gets events before its rollback is registered.

**Fix.** A version below the registered one gets no event at which a higher version has failed. Builds of one version share the count, and the newest one takes the retries.

**Test.** `MixedCodeTest.failingEventIsParkedAlthoughAStandbyRunsBetweenTheTries` and `newestBuildTakesEveryRetryAndRebuild`.

**Cost.** After a rollback, such an event waits for the registration, about 5 s.
