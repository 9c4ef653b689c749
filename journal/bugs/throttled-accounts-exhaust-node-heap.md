# Throttled accounts filled the heap with scheduler state

Script: `limits__throttled_accounts_exhaust_node_heap`.

- **Found by** the tester of limits (a model).
- **How it showed.** With 60,000 accounts that each got `Retry-After: 600`, a node with the minimum heap spent most of its time in full collections.
- **Cause.** Each paused account or target kept a scope, a queue and a budget of about 5 KB, in no pool, for its whole pause.
- **Fix.** Above 1,024 scopes, a pause of at least 3 s moves into a small `Pause` with its waiters, and the issuer keeps only its adaptive rate. Both are restored at the next use. Scopes and pauses count against a quarter of the heap, above which the providers that have the most start no call. Scopes that fail without a long Retry-After [do not count](failing-accounts-stop-healthy-accounts.md).
- **Not done.** The issuer has no limit of its own. It holds what the nodes report, so its bound grows with their number.
- **Test.** `ScopeMemoryTest`.
- **Cost.** A saved pause ends up to 1 s late, and is not reported to a new issuer. While a provider has saved pauses, each of its calls costs one more lookup. At the limit, a provider's healthy accounts wait too.
