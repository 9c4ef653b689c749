# A contract with an abort but no keys never asked its provider

- **Found by:** the clients' tester (a model), with `effects__keyless_abort_contract_never_asks_its_provider`. 0.2.0 had it too.
- **How it showed:** Under `request_lifetime` and `abort`, one lost response blocked the lane for `doubt_timeout` and ended as `outcome_unknown`, without another call.
- **Cause:** [The abort of a doubt](abort-contract-gives-up-while-provider-answers.md) waited for the key window to close, and this contract has none.
- **Fix:** Such a doubt is aborted once its attempts have lapsed, or in the last eighth of the abort's retention. An earlier abort would end a request that is only slow.
- **The simulation** excused `outcome_unknown` under this contract. It no longer does, which failed 10 of the first 300 seeds without the fix. It accepts `declined` after such an abort only if no send was within `request_lifetime`, or if the send's age and the steps and disagreement of the clocks [add up to three quarters of the retention](simulated-provider-excused-too-much.md) (seed 50022).
- **Test:** `EvidenceRetentionTest.abortsAKeylessDoubtOnceItsAttemptHasLapsed`
- **Cost:** One more call. A request that was lost now fails as `declined`.

## A restored doubt under `request_lifetime` with `abort` made no call

- **Script:** `restore__keyless_abort_contract_never_asks_its_provider`. **Found by** a tester of the effect fixes (a model).
- **How it showed:** The obligation blocked its lane for `doubt_timeout`, although one abort would have reported its effect.
- **Cause:** The abort of a keyless doubt excluded the attempt that a restore assumes. Without keys or a lookup, no other rule applies to it.
- **Fix:** It is aborted too, unless its key or endpoint is uncertain or it lacks its handle. `aborted` still counts only within the retention.
- **Test:** `ForgottenHistoryTest.abortResolvesARestoredDoubtWithoutKeys`.
- **Cost:** Restored work that was never sent ends as `declined` after `request_lifetime`, instead of `outcome_unknown` after `doubt_timeout`. Neither was sent.
