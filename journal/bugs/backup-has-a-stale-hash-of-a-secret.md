# A backup can have the hash of a secret that was already replaced

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `restore__backup_has_a_stale_hash_of_a_secret`. **Found by** the tester of the operator's tools (a model), by reading. Release 0.2.0 pins restored work to no secret at all.
- **How it shows:** Secret A is replaced by B, of another account, and a backup precedes the leader's next periodic read, or the replacement itself. The lost history sends with B. At the restore A is back, and matches the backup's hash, so A's account gets the effect too.
- **Cause:** A matching hash does not prove that the lost history used that secret. A leader reads 16 accounts a second, so a stored hash can also be a second old, or two minutes with 2,000 accounts.
  The backup has the same bytes as one of a cluster whose secret never changed.
- **Attempt, undone (`9fa5d7c4`):** Restored work with a pinned secret waited for `providers repin` after every restore. The script passed, but [that repin charged other work twice](required-repin-moves-doubt-of-earlier-account.md).
  It also took 118 s for 10,000 obligations, in one run.
- **Rejected, by reading:** Committing a secret's hash before its first send. The backup can precede that commit too.
- **Left to try:** The same wait, ended by a command that only confirms secrets and repins nothing else.
- **Test:** `ForgottenCredentialsTest.secretThatWasReplacedJustBeforeTheBackupAndPutBackNeedsARepin`, which is expected to fail.
