# After the upgrade, a rerun missed the retry of an earlier rerun's obligation

- **Script:** `upgrade__rerun_ignores_retry_of_earlier_rerun`
- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** On 0.2.0, a rerun's charge was declined and the processor's retry was fulfilled. After the upgrade, another rerun charged again.
- **Cause:** The search for follow-ups from before feature version 2 covered only first runs, both of the event and of the outcome.
- **Fix:** It starts from the obligations of every run, and counts those of a rerun of the outcome.
- **Test:** `RerunTest.refusesAnEventWhoseRerunWasFollowedUpBeforeFeatureVersion2` and `refusesAnEventWhoseOutcomeARerunFollowedUpBeforeFeatureVersion2`, both seen to fail without the fix.
- **Cost:** One more read for each selected event, and for each outcome from before the upgrade. Speed not measured.
