# A closed key window aborted a running job

- **Script:** `effects__closed_key_window_aborts_running_job`
- **Found by:** the tester of the effect rules' fixes (a model).
- **How it showed:** A job without a TTL or a cancel was stopped and recorded as `declined`.
- **Cause:** [The automatic abort](abort-contract-gives-up-while-provider-answers.md) came before any lookup.
- **Fix:** A lookup comes first, if the contract has one.
- **Test:** `EvidenceRetentionTest.looksUpBeforeItAbortsForAClosedKeyWindow`.
- **Cost:** One more call.
