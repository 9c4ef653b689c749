# A backup had the hash of a secret that was already replaced

- **Script:** `restore__backup_has_a_stale_hash_of_a_secret`. **Found by** the tester of the operator's tools (a model), by reading. Release 0.2.0 pins restored work to no secret at all.
- **How it showed:** Secret A was replaced by B, of another account, and a backup preceded the leader's next periodic read. The lost history sent with B. At the restore A was back, and matched the backup's hash, so A's account was charged too.
- **Cause:** A matching hash was taken as proof that the lost history had used that secret. It proves nothing: the hash can be stale, and a secret can be replaced after the backup and put back before the restore.
- **Fix:** The hashes of earlier recovery counts are ambiguous until `providers repin` has confirmed the account's secrets under the current count. Every restore thus takes the path of a replaced secret.
- **Rejected, by reading:** Committing a secret's hash before its first send. The backup can precede that commit too.
- **Tests:** `ForgottenCredentialsTest.secretThatWasReplacedJustBeforeTheBackupAndPutBackNeedsARepin` and `confirmationBeforeTheLastRestoreDoesNotCount`.
- **Replaced tests:** `secretThatWasReplacedBeforeTheBackupNeedsNoRepin` and one case of `accountWithoutAHashIsPinnedToTheDefaultSecretOnlyIfItHasNoSettings` expected a send without a repin, and now have one.
  The two tests of a secret that is put back confirm it first, since they would otherwise pass without any record of the replacement.
- **Cost:** Each restore and forced recovery needs a repin of each provider with secrets. Without it, restored work blocks its lanes as `outdated_settings`, and its key windows can close.
  The command makes one request for each obligation that was written before it, and the store has one more key for each confirmed account. Not measured.
