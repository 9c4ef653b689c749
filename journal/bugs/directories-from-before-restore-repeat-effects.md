# The directories from before a restore were accepted

- **Script:** `recovery__directories_from_before_restore_repeat_effects`
- **Found by:** the recovery tester (a model)
- **How it showed:** Renamed back, they started without a pause and repeated 24 of 24 effects.
- **Cause:** The witness compared log positions of two histories, and the older history was the longer one.
- **Fix:** The witness also has the disk id of the last run. A directory that never had that id is a copy. After a reboot no trace of the other run is left outside its own directory, so the manual asks for `--restore`.
- **Rejected or failed:** Comparing witness ids: they change at every start on another machine, so a volume that returns would be accused.
- **Test:** `RecoveryHistoryTest.startsTheDirectoryFromBeforeARestoreAsAnotherRestore`, `MarkerRulesTest`.
- **Cost:** A trial restore on the same machine makes the original count as a copy at its next start.
