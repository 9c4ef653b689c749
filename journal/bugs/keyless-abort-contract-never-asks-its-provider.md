# A restored doubt under `request_lifetime` with `abort` made no call

- **Script:** `restore__keyless_abort_contract_never_asks_its_provider`. **Found by** a tester of the effect fixes (a model).
- **How it showed:** The obligation blocked its lane for `doubt_timeout`, although one abort would have reported its effect.
- **Cause:** The abort of a keyless doubt excluded the attempt that a restore assumes. Without keys or a lookup, no other rule applies to it.
- **Fix:** It is aborted too, unless its key or endpoint is uncertain or it lacks its handle. `aborted` still counts only within the retention.
- **Test:** `ForgottenHistoryTest.abortResolvesARestoredDoubtWithoutKeys`.
- **Cost:** Restored work that was never sent ends as `declined` after `request_lifetime`, instead of `outcome_unknown` after `doubt_timeout`. Neither was sent.
