# A provider that the backup lacked kept its key window

- **Script:** `restore__provider_added_after_backup_resends_to_changed_url`. **Found by** the operator tester (a model).
- **How it showed:** The provider was added, used and moved to another account after the backup. The restored backlog was charged at both.
- **Cause:** Missing settings in the backup counted as unchanged settings.
- **Fix:** They close the key window, as changed settings do.
- **Test:** `ForgottenHistoryTest.backlogIsNotSentToAProviderThatTheBackupLacks`.
- **Cost:** Feature version 2. Restored work for such a provider ends as `outcome_unknown`, unless a lookup finds its effect.
