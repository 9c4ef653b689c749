# A worker's clock outweighed the recorded order of two builds

- **Script:** `undo__worker_clock_outweighs_recorded_order_of_builds`
- **Found by:** the tester of [the fix for late records](late-record-reverses-two-builds.md) (a model), of which it was a regression. No release had it.
- **How it showed:** A partition missed two deploys, and the older build's host was 60 s ahead. A rollback dropped a field in 24 of 64 streams.
- **Cause:** Start times alone placed a missed build, even if the configuration listed both builds.
- **Fix:** The configuration's order holds again for the builds that it lists, and start times decide only for one that it lacks. That reopens two cases of the other bug.
- **Rejected without code:** The nodes' times of the records. After an outage of the metadata group too, they would reverse two builds that the list has in order.
- **Test:** `MixedCodeTest.missedBuildWithAFastClockPrecedesOneThatIsRecordedAfterIt`, seen to fail without the fix. Simulated workers still have true clocks.
- **Cost:** None beyond the reopened cases.
