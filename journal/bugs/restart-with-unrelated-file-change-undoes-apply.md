# A changed file undid `providers apply`

Script: `effects__restart_with_unrelated_file_change_undoes_apply`.

- **Found by** the effects tester (a model).
- **How it showed.** A change of one provider in the file moved another back to its old URL, removed a third and reset a rate.
- **Cause.** The file was compared with the last `apply`, not with the node's previous file. Rate and concurrency were merged as one value.
- **Fix.** The metadata has a digest of each provider in each node's file, and of the last one that any file brought. `FileChanges` applies and removes only what differs from both. The halves of a limit are merged separately.
- **Test.** `ProviderUpdaterTest.aChangedFileKeepsWhatAnOperatorDidToOtherSettings` and `aRollingRestartAppliesEachChangeOnce`. The test uses a changed interface, so it was seen to fail with the new fields switched off.
- **Cost.** New metadata, from feature version 2. A changed file needs one read through the metadata leader.
