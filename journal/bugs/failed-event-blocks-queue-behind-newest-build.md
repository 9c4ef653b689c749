# One failed event blocked all streams while the newest build had no credit

- **Found by:** the tester of the deploy fixes (a model), by reading. No script.
- **How it showed:** In a test, the older build was idle and got no event.
- **Cause:** A retry or a rebuild needs the newest build, and stayed first in the ready queue while that had no credit.
- **Fix:** It waits in a queue of its own, which has priority once there is credit. A host whose large state is already loaded still stays first, because no permit covers that memory.
- **Test:** `MixedCodeTest.olderBuildGetsEventsWhileAFailedOneWaitsForTheCreditOfTheNewest`.
- **Cost:** None known. Speed not measured.
