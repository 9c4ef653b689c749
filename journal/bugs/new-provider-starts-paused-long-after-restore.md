# A new provider started paused long after a restore

- **Found by:** the tester of the restore fixes (a model), by reading.
- **How it showed:** In a unit test, a restored cluster's only provider was resumed and paused again. The next new provider started paused.
- **Cause:** [The rule for providers that the backup lacks](restore-leaves-newer-provider-unpaused.md) took "every provider is paused" for "the restore is not over".
- **Fix:** The metadata records the recovery count under which a provider was resumed, or was paused while one ran.
- **Test:** `RecoveryProposalsTest.laterPauseOfEveryProviderDoesNotPauseANewOne`.
- **Cost:** One metadata field under feature version 2. The first provider of a cluster that was restored without any still starts paused: the forgotten history may have used it.
