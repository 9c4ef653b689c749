# A removed secret stalls the backlog of a later restore

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `restore__removed_secret_stalls_backlog_after_repin`, which is expected to fail.
- **Found by:** a tester of the operator's tools (a model). Release 0.2.0 passes, since it pins restored work to no secret.
- **How it shows:** A provider's `token` is removed at any time before the backup. After the restore and a repin, each obligation that a restored event then records waits as `outdated_settings`.
- **Cause:** `CredentialRecorder.recordIfChanged` and `CredentialConfirmation.finishRead` both skip the fingerprint 0, so the removed token's hash stays stored and is never confirmed.
- **Not fixed, and not tried:** It was found too late to test a fix. The finder suggests confirming a fingerprint of 0 for an owner that has a stored hash.
- **Remedy, by reading:** Repin again once the workers have processed the backlog.
