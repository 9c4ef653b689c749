# One stream prefix could take all request bytes and tails

- **Source:** known bug 35, reported by a model tester, without a script.
- **Symptom:** stalled uploads or tails of one prefixed token gave every other client 429.
- **Cause:** the budgets had no owner.
- **Fix:** `TenantShares` gives the tokens of one prefix three quarters of each, and every body has a timeout. Two prefixes together can still take all.
- **Test:** `RequestLimitsTest.leavesOtherTokensAShareOfTheRequestsAndTails`.
- **Cost:** one prefix gets 72 MiB and 15,000 tails on a node, instead of 96 MiB and 20,000.
