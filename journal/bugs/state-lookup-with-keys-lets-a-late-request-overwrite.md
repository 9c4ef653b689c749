# A lookup by state let a late request overwrite the next effect

- **Script.** `replies__state_lookup_with_keys_lets_a_late_request_overwrite`
- **Found by** the replies tester (a model). Release 0.4.0 has it too.
- **How it showed.** With keys and no `request_lifetime`, a lookup without `{key}` fulfilled a request that a proxy had delayed. The provider wrote `pro`, then `basic`.
- **Cause.** Such a fulfilment held no lane, because the hold would have lasted for hours.
- **Fix.** If a resend is allowed, the leader discounts the first such lookup and resends once. An answer to the resend shows that the provider has seen the key. Otherwise the next lookup fulfils the obligation, and holds the lane for half of `key_retention`, or for a `request_lifetime` that is declared later. `kubernetes_delete` is exempt, since its requests name a uid.
- **Options that lost.** Resending until an answer comes never ends if the provider has cached an error. Requiring `request_lifetime` does nothing for stored providers.
- **A sibling.** [A declined or aborted state](declined-state-without-a-lifetime-fails-a-delayed-request.md).
- **Test.** `StateReplyTest.lookupWithoutRequestLifetimeHoldsTheLaneUnlessAResendIsAnswered`, seen to fail without the fix.
- **Cost.** One more request. After a cached error, or if no resend is allowed, such a provider's lane waits for hours unless `request_lifetime` is declared. `cluster status` warns of it. From feature version 4.
