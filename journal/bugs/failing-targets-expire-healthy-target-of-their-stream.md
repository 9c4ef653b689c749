# Failing targets expired a healthy one of their stream

- **Script:** `effects__failing_targets_expire_healthy_target_of_their_stream`
- **Found by:** the tester of the effect rules' fixes (a model).
- **How it showed:** An obligation expired without a call behind twelve targets that never answered.
- **Cause:** The new breaker of a stream made one probe at a time, and seven of eight went to doubts, each for a whole `call_timeout`.
- **Fix:** While few first sends wait, one of them starts at each probe interval, whatever is in flight.
- **Test:** `StreamBreakerTest.aHealthyTargetDoesNotWaitBehindTheProbesOfItsStream`.
- **Cost:** Up to four more doubts a second for a failing stream. A healthy target behind more than eight untried ones still waits.
