# Each passed-over event encoded the whole configuration

- **Script:** `crashes__rollback_with_many_accounts_stalls_appends`. Found by the crash tester (a model).
- **Symptom:** with 60,000 accounts and 200 passed-over events a second, most appends to other streams got 503.
- **Cause:** `PartitionState.addUndeclaredEvents` encoded the 4 MB header into the write buffer to increment one counter. Each backfill page did the same.
- **Fix:** a change marks the header dirty, and a flush encodes it. The stored bytes are the same.
- **Test:** `HeaderWriteTest`.
- **Cost:** none known; not measured.
