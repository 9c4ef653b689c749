# A restore did not notice a secret of another account

- **Script:** `restore__replaced_secret_of_another_account_charges_twice`. **Found by** a model that checked the arguments in [What no restore can know](what-no-restore-can-know.md).
- **How it showed:** The backup had an unsent charge, which then went to account A. The token file got account B's token, and the restored cluster charged B too.
- **Cause:** A secret's hash was stored only with an obligation's first attempt, so the backup had none for unsent work.
- **Fix:** Each leader reads the accounts in turn and commits a hash that has changed (`CredentialRecorder`). Hashes are stored by recovery count, so no recovery replaces those of the backup. The assumed attempt is pinned to the backup's hash, and the rules for a replaced secret do the rest.
- **Rejected:** The hash of a partition's last call, since there may have been none. Reading through the endpoint cache, which would displace the replaced secrets that doubts still use.
- **Second fix:** A second reader (a model) noted that a backup of 0.2.0 has no hashes, so its work went to any account. When a recovery raises the feature version, each secret that a leader then reads counts as ambiguous until `providers repin`.
  The test is `ForgottenCredentialsTest.backupOfTheFirstFeatureVersionNeedsAConfirmedSecret`. It costs that command after each such restore.
- **Third fix:** That rule now covers [every account without a hash](unread-account-is-sent-with-replaced-secret.md).
- **Test:** `ForgottenCredentialsTest`.
- **Cost:** A command and a table in feature version 2. Each leader reads the secrets of up to 16 accounts a second. Restored work needs a `repin` after a token's renewal, or if the nodes have different tokens. Speed not measured.
