# Images repeated effects after an unmarked disable

- **Script.** `archive__images_repeat_effects_after_unmarked_disable`
- **Found by** the archive's tester (a model).
- **How it showed.** Images from an outage of the store passed the check, and repeated five charges.
- **Cause.** The disable that followed them had never reached the store.
- **Fix.** The metadata records that uploads have failed for 2 s, or lagged for 10 s (`Rule.RECORDED_STALLS`). An unproved start with that record pauses the providers.
- **Not done, or wrong at first.** An image from before the outage has no such record, and nothing outside the lost disks has the disable. So [a disable now waits for the store](images-from-before-an-unmarked-disable.md).
- **Test.** `ArchiveRestoreTest.pausesProvidersAfterARebootFromAnOutageOfTheStore`
- **Cost.** A reboot of most nodes during an outage of the store needs an operator. Two fields.
