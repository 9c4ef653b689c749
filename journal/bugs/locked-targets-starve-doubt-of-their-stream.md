# Failing first sends starved a doubt of their stream

- **Script:** `core__locked_targets_starve_doubt_of_their_stream`
- **Found by:** the core tester (a model). No release had it.
- **How it showed:** While eight targets answered 423, a doubt at a healthy target was never resent.
- **Cause:** A stream's breaker started one probe in each interval, and a few waiting sends always got it.
- **Fix:** Doubts have a probe of their own, one at a time.
- **Test:** `StreamBreakerTest.doubtIsProbedWhileFirstSendsKeepFailing`
- **Cost:** Up to two probes in an interval.
