# One provider's token reached another server

Script: `effects__old_token_sent_to_new_url`.

- **Found by** the effects tester (a model).
- **How it showed.** `providers apply` changed `url` and `token` under load.
- **Cause.** An attempt's fingerprint was computed at its proposal, and its version chosen at its application. The node then combined the new URL with the retained secret.
- **Fix.** `StartAttempt` and a repin name the version of their fingerprint, and are refused if the settings differ by then. `EndpointCache` uses a retained secret only for its own URL and references, which also protects a cluster during its upgrade.
- **Test.** `PinnedSettingsTest.neverCombinesNewSettingsWithTheFormerSecret` and `CredentialsTest.sendsNoRetainedSecretToAnotherUrlOrForAnotherReference`.
- **Cost.** One field in two commands, from feature version 2. Speed was not measured.
