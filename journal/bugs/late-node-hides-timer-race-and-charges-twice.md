# A second recovery hid a race of the first

- **Script:** `restore__late_node_hides_timer_race_and_charges_twice`. **Found by** the operator tester (a model).
- **How it showed:** A late node recorded a second recovery, after overdue timers had fired. 5 of 32 streams were charged twice.
- **Cause:** The search for a racing record stopped at the first one from before the last recovery, also if the runtime had written it again after an earlier one.
- **Fix:** It stops only at a record that was written once, and is not newer than the source's history. This came with [the fix for new events](new-event-before-outcome-charges-twice.md).
- **Adapted:** A restore [now waits for a late node](late-node-of-rolling-backup-is-refused.md), so no timer fires without it. The script gets its second recovery from a restart with `--restore`.
- **Test:** `ForgottenHistoryTest.secondRecoveryDoesNotHideATimerThatFiredAfterTheFirst`.
- **Cost:** None measured.
