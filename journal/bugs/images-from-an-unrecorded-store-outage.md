# Images from an unrecorded outage of the store repeated effects

- **Script.** `histories__images_from_an_unrecorded_store_outage_repeat_effects`
- **Found by** the tester of these fixes (a model).
- **How it showed.** An outage that covered a reboot was never recorded, so its images repeated five charges.
- **Cause.** A stall was recorded only while the archive was `active`.
- **Fix.** It is recorded whenever the barrier is on.
- **Test.** `ArchiveRestoreTest.pausesProvidersAfterARebootFromAnOutageOfTheStore`
- **Cost.** A second reboot during one outage needs an operator.
