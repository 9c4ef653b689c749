# Slow secret files of idle accounts delayed every append

- **Script:** `bounds__slow_secret_files_of_idle_accounts_delay_appends`. **Found by** a tester of the resource bounds (a model). No release had it.
- **How it showed:** With 20 idle accounts whose files took 50 ms to open, the median append took over 3 s.
- **Cause:** `CredentialRecorder` read 16 accounts a second for each partition, and the event loop waited for each read.
- **Fix:** Each event loop has a background thread for these reads. A leader starts no step before its last one has ended.
- **Tests:** `CredentialRecorderTest`, `FingerprintReadTest`, and `SecretConfirmationTest` for the node's wiring.
- **Cost:** One thread for each event loop. Slow files lower the rate at which hashes are stored. Not measured.
- **Follow-up:** The first version read each account's stored hash before its secret, also for accounts without one, and `DeployTest.deployOfTheSameDeclarationTouchesNoStream` failed. Results now wait for the leader's next turn.
