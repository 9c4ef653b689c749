# A restore did not notice a secret of another account

- **Script:** `restore__replaced_secret_of_another_account_charges_twice`. **Found by** a model that checked the arguments in [What no restore can know](what-no-restore-can-know.md).
- **How it showed:** The backup had an unsent charge, which then went to account A. The token file got account B's token, and the restored cluster charged B too.
- **Cause:** A secret's hash was stored only with an obligation's first attempt, so the backup had none for unsent work.
- **Fix:** Each leader reads the accounts in turn and commits a hash that has changed (`CredentialRecorder`). Hashes are stored by recovery count, so no recovery replaces those of the backup. The assumed attempt is pinned to the backup's hash, and the rules for a replaced secret do the rest.
- **Rejected:** The hash of a partition's last call, since there may have been none. Reading through the endpoint cache, which would displace the replaced secrets that doubts still use.
- **Second fix:** A second reader (a model) noted that a backup of 0.2.0 has no hashes, so its work went to any account. When a recovery raises the feature version, each secret that a leader then reads counts as ambiguous until `providers repin`.
  The test is `ForgottenCredentialsTest.backupOfTheFirstFeatureVersionNeedsAConfirmedSecret`. It costs that command after each such restore. An account that no leader has read by the resume is not covered.
- **What remains:** A backup has no hash for an account that no leader has read yet (16 accounts a second). Such work is sent with the current secret. Making it wait was [the first behaviour, and was itself reported as a stall](unread-account-is-pinned-to-default-secret.md), since nothing had changed.
  `workOfAnUnreadAccountIsNotSentWithAReplacedSecret` is expected to fail.
- **Test:** `ForgottenCredentialsTest`.
- **Cost:** A command and a table in feature version 2. Each leader reads the secrets of up to 16 accounts a second. Restored work needs a `repin` after a token's renewal, or if the nodes have different tokens. Speed not measured.
