# A repin after a restore does not reach the backlog

- **Script:** `restore__backlog_stalls_after_repin_of_renewed_token`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** A token was renewed since the backup. An obligation that a restored event recorded after `providers repin` waited as `outdated_settings`, and blocked its lane. A regression of [the pin to the backup's secrets](replaced-secret-of-another-account-charges-twice.md).
- **Cause:** A repin changes open obligations only, and `CredentialHistory` gives the backup's hash to each later one.
- **Fix:** `providers repin` first makes every partition replace the hashes of earlier recovery counts with the current one. A later change of the secret makes them ambiguous again.
- **Rejected:** Letting the repin of one obligation confirm its account. It does not reach a partition that has only a backlog.
- **Test:** `ForgottenCredentialsTest.confirmedSecretReachesTheBacklogUntilItIsReplaced` and `confirmationForAnotherAccountDoesNotReachTheBacklog`, and the script for the route and the command.
- **Cost:** A command in feature version 2, and the route `confirm-secrets`. The node's audit log has the confirmation, but no stream does. The first version [confirmed a stale hash](repin-confirms-replaced-secret-and-charges-twice.md).
