# The repin after every restore moved a doubt from before a change of accounts

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `restore__required_repin_moves_doubt_of_earlier_account`
- **Found by:** a tester of the operator's tools (a model). It was a regression of [the fix for a stale hash](backup-has-a-stale-hash-of-a-secret.md). No release had it.
- **How it showed:** A doubt was pinned to account A when the secret changed to B's. After a backup, a restore and the repin that the checklist required, it was resent to B, and both had the charge.
- **Cause:** `providers repin` confirms the secrets of restored work, and also repins every other outdated obligation.
- **Fix:** That fix is undone. It caused a second charge for an operator who followed the checklist, whereas the older bug needs a secret that is put back.
- **What remains:** A restore that needs a repin, such as that of a backup of 0.2.0, still repins such a doubt. The checklist now says to resolve it first.
- **Test:** `ForgottenCredentialsTest.secretThatWasReplacedBeforeTheBackupNeedsNoRepin`, which the undone fix had replaced.
- **Cost:** The stale hash is open again.
