# After a restore, a repin of many accounts stalls every stream (open)

- **Found by:** a tester of the last fixes (a model), with `restore__repin_of_many_accounts_stalls_every_stream`. A regression of [reading the secrets for the repin](repin-confirms-replaced-secret-and-charges-twice.md), which stays, because the earlier bug charged twice.
- **How it showed:** On a busy machine, an append waited 7 s with 5,000 accounts. With 20,000 it waited 13 to 14 s, and the repin timed out before it reached any open obligation.
- **Cause:** `BulkOperation.confirmCredentials` reads every account's secrets in one task of each partition, and commits all fingerprints in one command. Which of the two dominates was not profiled.
- **Not fixed:** No fix was implemented, because neither candidate is small. Pages within one request would free the event loops, but the same accounts x partitions reads would still exceed its deadline, so the route, the client and the CLI need a page token. One read on the node that gets the request would confirm that node's secrets instead of the leader's.
- **Workaround:** `providers repin PROVIDER --account ACCOUNT` for each account. For one of 20,000 accounts it took 2 s, and no append waited more than 0.1 s.
- **Test:** `CredentialConfirmationTest.readsABoundedNumberOfSecretsInOneTask`, which is expected to fail, and counts the reads. The script depends on the machine's speed, so `bin/test` does not run it.
