# A restore of five nodes resent to a changed URL

- **Script:** `recovery__five_node_restore_resends_to_changed_url`
- **Found by:** the recovery tester (a model)
- **How it showed:** 20 of 60 effects were applied at both URLs.
- **Cause:** A late node counts as another recovery, which overwrote the provider version of the backup.
- **Fix:** Each recovery keeps its own version. A restore raises the feature version if every member runs a newer release, and a forced recovery if every survivor does.
- **Test:** `ForgottenHistoryTest.secondRecoveryDoesNotHideASettingThatChangedSinceTheBackup`.
- **Cost:** Feature version 2. After several recoveries under version 1, the key windows are closed, since their versions are lost.
