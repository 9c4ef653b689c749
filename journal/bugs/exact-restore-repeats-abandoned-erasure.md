# An exact restore repeated an abandoned erasure

- **Script.** `leads__exact_restore_deletes_stream_of_abandoned_erasure`
- **Found by** the tester of the leads (a model).
- **How it showed.** A backup had undone an erasure. A later exact restore erased the name again, with two acknowledged events.
- **Cause.** A restore repeated the erasures of every history at the URL.
- **Fix.** It repeats those from the restored history's first ancestor on. That one began with the running cluster's own state, and lists every erasure that the cluster had.
- **Test.** `ArchiveRestoreTest.repeatsNoErasureThatARecoveryHasGivenUp`
- **Cost.** None.
