# The audit met no refusal

- **Found by** a model that compared the tests with those of 0.1.0.
- **How it showed:** every rejection by the audit's providers was final, so no run exercised the rules that turn a refusal into `invalid`.
- **Cause:** `b4b8248` made a bare 422 a refusal, and `1b5f701` then marked the audit's 422 as `invalid`.
- **Fix:** half of the rejections are bare again, with a `refusal_timeout` of 60 s. Each provider also refuses every send for 6 s at intervals, and an obligation that fails for that is an `unjustified_failure`.
- **Test:** `reports a failure that only a temporary refusal explains` in `audit/test/check.test.ts`.
- **Result:** one run of 40 s on three local nodes, without other faults, had 17,606 obligations, 5,522 temporary refusals and no violation.
- **Cost:** that run took 65 s to settle. The product is unchanged.
