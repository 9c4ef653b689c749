# A restore pinned an unread account to the default secret

- **Script:** `restore__unread_account_is_pinned_to_default_secret`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** No secret had changed, but restored work of accounts with their own tokens waited as `outdated_settings`. A regression of [the pin to the backup's secrets](replaced-secret-of-another-account-charges-twice.md). Never released.
- **Cause:** Without a stored hash, `CredentialHistory` used that of the provider's default secrets, also for an account with settings of its own.
- **Fix:** The default hash applies only to an account without settings.
- **Test:** `ForgottenCredentialsTest.accountWithoutAHashIsPinnedToTheDefaultSecretOnlyIfItHasNoSettings`.
- **Cost:** An unread account was then not pinned at all. Its work [now waits for a repin](unread-account-is-sent-with-replaced-secret.md), which the script runs after it has checked that a copy of the default token releases nothing.
