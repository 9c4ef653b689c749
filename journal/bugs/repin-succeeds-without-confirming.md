# A repin exited with 0 although it had not confirmed the backlog

- **Script:** `restore__repin_exits_0_without_confirming_the_secret`, also with `--read-token`. **Found by** two readers of the confirmation, and reproduced by the tester of the operator's tools (models). No release had it.
- **How it showed:** After a restore, a secret was unreadable, or the token had a stream prefix or lacked the scope. `providers repin` reported no error, but the backlog then waited as `outdated_settings`.
- **Cause:** A leader skipped an unreadable secret, and the command [ignored every 403](admin-token-with-prefix-cannot-repin-provider.md).
- **Fix:** The route lists `unreadable_accounts`. The command still repins the open obligations, and then fails with the accounts or the refusal.
  A 403, or the 404 for a misspelled account, is a failure only in a cluster that has had a recovery, which any token can now read from `/v1/cluster/leaders`. A provider that leaves a required setting to its accounts has no secrets of its own to report.
- **Tests:** `CommandFailureTest.repinFinishesAndThenFailsIfASecretIsUnreadable` and `repinsWithATokenThatMayNotConfirmSecrets`, `CredentialConfirmationTest.reportsUnreadableSecrets` and `SecretConfirmationTest`.
- **Cost:** In a cluster that was ever restored, the command exits with 1 for a token with a prefix, or for an idle account whose secret is missing, even if no backlog remains.
