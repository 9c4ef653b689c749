# A timer from a booted image was confirmed in bulk

- **Script.** `recovery__timer_from_booted_image_is_confirmed_and_charges_twice`
- **Found by** the operator's tester (a model).
- **How it showed.** Timers that were set between the boot and `--restore` counted as shared with the lost history.
- **Cause.** The histories diverged at the boot, and the check used the time of the restore.
- **Fix.** A timer that is set while the disks await their confirmation is `rescheduled`.
- **Test.** `RestoreDecisionTest.confirmationByDueTimeLeavesOutATimerThatWasSetAfterTheHistoriesDiverged`
- **Cost.** Such a timer keeps the mark also if the disks were current.
