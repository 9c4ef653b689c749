# After a restore, a repin of many accounts stalled every stream

- **Script:** `restore__repin_of_many_accounts_stalls_every_stream`. **Found by** a tester of the last fixes (a model). A regression of [reading the secrets for the repin](repin-confirms-replaced-secret-and-charges-twice.md), never released.
- **How it showed:** With 20,000 accounts, an append waited 13 to 25 s, and the repin timed out before it reached any open obligation.
- **Cause:** Each partition read every account's secrets in one task of its event loop, for one request.
- **Fix:** `confirm-secrets` has pages, in the order of the accounts' names. Each leader still reads the secrets itself, but on another thread, and ends a page after 512 accounts or 1 s. The next page starts where the slowest leader has stopped.
- **Rejected:** Sharing the thread of the periodic reads, where each read of a slow file would wait behind 16 for each partition. Skipping the partitions if the node's metadata has no recovery, because a pending restore has not recorded its own yet.
- **Tests:** `CredentialConfirmationTest`, `SecretConfirmationTest` and `FingerprintReadTest.confirmationIsNotQueuedBehindAPeriodicRead`. The script depends on the machine's speed, so `bin/test` does not run it.
- **Cost:** A second background thread for each event loop, and one line of the audit log for each page. On a busy machine the script's repin took 37 and 40 s, and the slowest append 0.2 s.
