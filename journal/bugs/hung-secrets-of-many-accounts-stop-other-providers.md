# Hung secrets of many idle accounts stopped other providers

- **Script:** `bounds__hung_secrets_of_many_accounts_stop_other_providers`. **Found by** a tester of the resource bounds (a model). No release had it.
- **How it showed:** While the directory with the secrets of 100 idle accounts hung, a provider with a secret on a healthy disk was `misconfigured`.
- **Cause:** `CredentialRecorder` reads every account, so it reached the limit of 64 hung reads by itself, and `TimedFileReader` then refused every file.
- **Fix:** Its reads have a limit of their own. One directory can also use only 8 of the 64, which covers accounts that have work.
- **Limit:** Calls of 64 accounts, whose hung files are in 8 or more directories, still make every file unreadable until a read ends. 0.2.0 stopped the event loop at the first.
- **Tests:** `TimedFileReaderTest.hungDirectoryDoesNotStopTheReadsOfAnother` and `FingerprintReadTest.hungReadsOfIdleAccountsDoNotStopTheReadsOfCalls`.
- **Cost:** Twice as many threads can hang. A healthy file in a directory with 8 hung ones counts as unreadable.
