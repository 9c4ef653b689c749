# The probes of failing targets take the rate limit

- **Found by** the core's tester (a model), with `core__target_probes_take_the_rate_limit`, which is not kept because it measures real time. 0.2.0 has it too.
- **How it shows:** With 50/s, `per_account.concurrency: 10` and a failing target in each of 350 accounts, probes take 40% of the calls, and the p99 of healthy work is 13 s instead of 0.2 s.
- **Cause:** [A probe that holds a slot of its account](queued-probe-holds-the-slot-of-its-account.md) precedes all sends.
- **Tried, and undone:** keeping the class of probes while the node holds at most half of the account's slots. That fixed the test below, but two nodes then held both slots of an account with queued probes, which stopped it:
  `ProviderFaultTest.queuedProbesOfTwoNodesDoNotBlockTheirAccount`. A node does not see the waiters of the others, so a full fix has to take the account's slot only after the provider's permit.
- **Fix:** A probe waits for the provider with only its target's token, and asks for its account's after that turn. See [stream shares](../stream-shares.md).
- **Test:** `ProviderFaultTest.probesOfManyTargetsLeaveMostOfTheLimitWithAnAccountConcurrency`.
