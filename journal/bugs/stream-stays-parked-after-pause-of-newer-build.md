# A pause of the newer build's worker left streams parked

- **Script:** `deploys__stream_stays_parked_after_pause_of_newer_build`
- **Found by:** the author of d3863c0, and independently by its tester (both models). A regression of that commit.
- **How it showed:** During a pause of 2.7 s, the older build parked 9 of 24 streams, which stayed parked beside two healthy workers.
- **Cause:** A silent worker got no retries, but still counted as the newest build, so the end of its silence released nothing.
- **Fix:** 0085248 retries parked events when the newest responsive build rises.
- **Test:** `MixedCodeTest.newestBuildRetriesWhatAnOlderOneHasParkedDuringItsSilence`.
- **Cost:** None known.
