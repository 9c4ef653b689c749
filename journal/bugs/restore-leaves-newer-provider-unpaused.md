# A provider that the backup lacked was not paused

- **Script:** `recovery__restore_leaves_newer_provider_unpaused`
- **Found by:** the recovery tester (a model)
- **How it showed:** It sent at once after the restore.
- **Cause:** A node's file added it after the restore had paused the others.
- **Fix:** The metadata leader adds a provider paused if the node started before the latest recovery, or if a recovered cluster has every provider paused.
- **Test:** `RecoveryProposalsTest.providerThatTheBackupLacksStartsPausedUntilTheRestoreIsOver`.
- **Cost:** A new field of the command.
