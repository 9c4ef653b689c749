# An upgrade undid `providers apply`

Script: `recovery__upgrade_undoes_providers_apply`.

- **Found by** the recovery tester (a model).
- **How it showed.** An unchanged file with a Kubernetes provider counted as changed.
- **Cause.** Its digest covered the parsed providers, with what their connectors declare.
- **Fix.** The new digests cover the file's own keys and values. At the first start after an upgrade, `LegacyFileDigests` applies a file only if the old digest proves that nothing was applied since. Otherwise the file is recorded, and only adds providers.
- **Test.** `ProviderUpdaterTest.anUpgradeKeepsAnAppliedConfiguration`. The test uses a changed interface, so it was seen to fail with the new fields switched off.
- **Cost.** A file that is changed during the upgrade, in a cluster that has used `apply`, needs another `apply`. The node logs that.
