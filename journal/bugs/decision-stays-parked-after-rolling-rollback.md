# A stream that awaited a rebuild decision stayed parked after a rolling rollback

- **Script:** `deploys__decision_stays_parked_after_rolling_rollback`
- **Found by:** the second tester of the deploy fixes (a model). A regression of 47bc605c, which no release had.
- **How it showed:** The older build's worker started before the newer one's stopped. The stream stayed parked, although rolled-back code continues without a decision.
- **Cause:** `ProcessorQueue` examined its parked hosts again when the newest connected build number rose, but not when it fell.
- **Fix:** Any change of that number does so. The dispatcher parks a host again if its failure still applies, as after a change of leader.
- **Test:** `MixedCodeTest.olderBuildContinuesAStreamThatAwaitsADecisionAfterARollingRollback`
- **Cost:** One more pass over the parked hosts when the newest build's last worker leaves or falls silent. Speed not measured.
