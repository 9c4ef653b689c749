# A repin after a restore does not reach the backlog

- **Script:** `restore__backlog_stalls_after_repin_of_renewed_token`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** A token was renewed since the backup. An obligation that a restored event recorded after `providers repin` waited as `outdated_settings`, and blocked its lane. A regression of [the pin to the backup's secrets](replaced-secret-of-another-account-charges-twice.md).
- **Cause:** A repin changes open obligations only, and `CredentialHistory` gives the backup's hash to each later one.
- **Status:** Open. The manual says to repeat the repin. No fix was tried, for lack of time. One would let `providers repin` replace the stored hashes of earlier recovery counts, which needs a replicated command.
