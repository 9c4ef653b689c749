# A rerun ignored another processor's timer for an outcome from before the upgrade

- **Found by:** a second reader (a model), from a caveat in the guarantees. No script.
- **How it showed:** In a test, the event was accepted although another processor's timer could retry or compensate its obligation.
- **Cause:** The search for unmarked timers covered only the processor that is run again.
- **Fix:** It also covers each processor that declares outcomes, or has declared them.
- **Test:** `RerunTest.refusesAnEventForWhoseOutcomeAnotherProcessorSetATimerBeforeFeatureVersion2`, seen to fail without the fix.
- **Cost:** More events from before the upgrade are refused as `predates_upgrade`, also if that timer had another cause.
