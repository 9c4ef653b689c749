# A rerun by rolled-back code silently dropped the state of the newer version's rerun

- **Script:** `deploys__second_rerun_drops_state_of_first_rerun`. The project's copy also retries the [parked rebuild](later-build-loses-fee-after-corrective-rerun.md), and requires that the last event is processed.
- **Found by:** the tester of the deploy fixes (a model). A regression of d3863c0.
- **How it showed:** Version 2 returned, missed the `fee_charged` of its own rerun, and charged again.
- **Cause:** The sum that compares states outlived the first rerun. The second one thus reproduced the state from before both, and counted as harmless.
- **Fix:** Each rerun of a complete state starts a new sum. A change by the newest writer ends the comparison, which also covers a first rerun that the rollback interrupts.
- **Test:** `MixedCodeTest.secondRerunDoesNotSilentlyDropTheStateOfTheFirst`.
- **Cost:** None known.
