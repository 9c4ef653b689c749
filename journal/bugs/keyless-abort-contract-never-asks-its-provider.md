# A contract with an abort but no keys never asked its provider

- **Found by:** the clients' tester (a model), with `effects__keyless_abort_contract_never_asks_its_provider`. 0.2.0 had it too.
- **How it showed:** Under `request_lifetime` and `abort`, one lost response blocked the lane for `doubt_timeout` and ended as `outcome_unknown`, without another call.
- **Cause:** [The abort of a doubt](abort-contract-gives-up-while-provider-answers.md) waited for the key window to close, and this contract has none.
- **Fix:** Such a doubt is aborted once its attempts have lapsed, or in the last eighth of the abort's retention. An earlier abort would end a request that is only slow.
- **The simulation** excused `outcome_unknown` under this contract. It no longer does, which failed 10 of the first 300 seeds without the fix. It accepts `declined` after such an abort only if no send was within `request_lifetime`, or if its clocks can step through the retention.
- **Test:** `EvidenceRetentionTest.abortsAKeylessDoubtOnceItsAttemptHasLapsed`
- **Cost:** One more call. A request that was lost now fails as `declined`.
