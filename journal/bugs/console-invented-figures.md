# Console: figures without data

- **Found by:** the console tester (a model)
- **How it showed:** A chart drew a ramp over 45 s without samples. Without a quorum the backlog was 0, and `surety cluster status` printed "Hosts parked: 0".
- **Cause:** Points were joined however far apart. Only the tiles looked at `complete`.
- **Fix:** More than 10 s between points is a gap. Every incomplete count reads "unknown" or "at least".
- **Test:** in `console.test.ts`, on Chromium and Firefox: "a chart has a gap for the time in which the page took no samples" and "an incomplete backlog is unknown". The CLI has `CommandFailureTest.printsNoZeroForCountsThatLackAPartition`.
