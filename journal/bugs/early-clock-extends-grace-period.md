# One clock that was ahead extended TTLs and grace periods

Script: `budgets__rotation_beside_an_early_clock_keeps_the_old_secret`.

- **Found by** the tester of budgets (a model). 0.4.0 has the bug once the clock is corrected.
- **How it showed.** With one node down and another rebooted two days ahead, a grace period and a TTL of 1 s did not end, also after the correction.
- **Cause.** `TokenRoutes` added the duration to the upper bound of the time.
- **Fix.** It adds it to [the time by which tokens are checked](late-clock-revives-expired-tokens.md), and answers 503 while that is uncertain by more than 1 s.
- **Test.** `ClockSkewTest.extendsNoTtlOrGracePeriodWhileOneOfTwoClocksIsAhead`.
- **Cost.** A node that starts during the disagreement refuses a TTL or a grace period. A revocation and a grace period of 0 still work.
