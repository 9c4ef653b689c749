# The queued probe of one target stopped its healthy account

- **Found by:** a tester of the last fixes (a model), with `core__queued_probe_holds_the_slot_of_its_account`. A regression of [the class of probes](probes-of-revoked-accounts-take-the-rate-limit.md), never released.
- **How it showed:** With `per_account.concurrency: 1`, a busy limit of 40/s and 400 revoked accounts, one target that answered 500 stopped the other targets of its account for 40 s.
- **Cause:** The target's probe held the account's slot while it waited behind all other probes of the provider, which have a quantum of 1.
- **Fix:** A probe that holds a slot of a healthy account waits for the provider's permit among the admitted lanes. Within its account it stays in the class of probes.
- **Test:** `ProviderFaultTest.probeOfATargetDoesNotBlockItsAccountBehindOtherProbes`
- **Cost:** With a `concurrency` for each account, the probes of failing targets in very many healthy accounts can take as much of the provider's limit as in 0.2.0: [40% in one run](target-probes-take-the-rate-limit.md).
