# The probes of revoked accounts took almost half of a rate limit

- **Found by:** the core tester (a model), with `core__probes_of_revoked_accounts_take_the_rate_limit`. 0.2.0 had it too.
- **How it showed:** At 200/s, with 2,000 accounts that answered 401, 45% of the calls were probes. Healthy accounts at 140/s had a p99 of 23 s after 30 s.
- **Cause:** Each account's probes are bounded, but not their sum. A probe holds its account's token, so it was in the class of admitted lanes, with a quantum of 8 and the tokens that are set aside.
- **Fix:** The probes of accounts and targets have the last class, with a quantum of 1. They still get every permit that nothing else needs.
- **Not done:** The tester's profile also named the issuer's scan of misconfigured accounts and the accounts in the nodes' status. Both cost only CPU.
- **Test:** `ProviderFaultTest.probesOfManyAccountsLeaveMostOfTheLimitToTheOthers`
- **Cost:** While the limit is used up, a corrected account waits for its turn among all probes. By the quanta, that is about two minutes for 2,000 accounts at 200/s; not measured.
