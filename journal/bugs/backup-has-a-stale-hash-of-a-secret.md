# A backup can have the hash of a secret that was already replaced (open)

- **Found by** the tester of the operator's tools (a model), by reading. It has no script. Release 0.2.0 pins restored work to no secret at all.
- **How it shows:** Secret A is replaced by B, of another account, and a backup precedes the leader's next periodic read. The lost history sends with B. At the restore A is back, and matches the backup's hash, so A's account gets the effect too.
- **Cause:** A leader reads 16 accounts a second, so a stored hash can be a second old, or two minutes with 2,000 accounts.
- **Not fixed:** The backup has the same bytes as one of a cluster whose secret never changed, and whose restored work is sent without a repin. Recording each call's secret would not cover an account without a call before the backup.
  Only a repin after every restore, for every provider with secrets, would be safe. That changes the restore procedure, and was not tried.
- **Test:** `ForgottenCredentialsTest.secretThatWasReplacedJustBeforeTheBackupAndPutBackNeedsARepin`, which is expected to fail.
