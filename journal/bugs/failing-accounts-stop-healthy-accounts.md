# Failing accounts stopped the healthy accounts of their provider

Script: `budgets__failing_accounts_stop_the_healthy_accounts_of_their_provider`.

- **Found by** the tester of the memory budgets (a model). No release has this bug.
- **How it showed.** On a node with the minimum heap, 20,000 accounts that got 403 stopped every call to their provider.
- **Cause.** The [limit on the scheduler's scopes](throttled-accounts-exhaust-node-heap.md) closes a provider's queue until its scopes are removed or compacted. A failing scope is neither, so 16,384 of them kept the queue closed.
- **Fix.** The limit omits the scopes that have a fault, and those with failures or throttling but no long Retry-After. The sweep counts them once a second. Evicting them was rejected: a scope with waiters cannot be removed, and one without would lose its breaker.
- **Not done.** As in 0.4.0, nothing bounds the heap of failing scopes, about 5 KB each. Long Retry-After pauses still count, so by the estimate 131,072 of them with the minimum heap stop their provider until some end.
- **Test.** `ScopeMemoryTest.refusedAccountsAboveTheLimitDoNotStopAHealthyAccount`, whose three cases fail without the fix.
- **Cost.** The missing bound above, and one more pass over the scopes each second. A burst of failures can close the queue until the next sweep.
