# The hash of an added account's secret was stored as the provider's own

- **Found by** reading (a model). It has no script, and no release had it.
- **How it showed:** A provider had no default secret. A restored obligation was pinned to settings that lacked its account, and the account was then added with a secret. The leader stored that secret's hash under the default account.
  By reading, restored work that uses no secret then waited for a repin.
- **Cause:** `CallRunner.recordMissingFingerprint` took the owner from the pinned settings, and the hash from the current ones.
- **Fix:** If the settings differ, the hash is read with the pinned ones too. The key window is closed in that case, so no send depends on it.
- **Test:** `ForgottenCredentialsTest.secretOfAnAccountThatWasAddedAfterTheRestoreIsNotStoredAsTheDefault`.
- **Cost:** Not measured.
