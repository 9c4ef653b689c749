Rank 3: The `Retry-After` of an account without a configured limit pauses only the node that received it, so the other nodes send hundreds of calls within the pause.

**Promise:** SC4, B6. reference/scheduling#reactions-to-replies: "Pauses the scope for `Retry-After`". Its known limits do not mention this; only the Javadoc of `core.schedule` does, as "its own first refused call".

**Trigger:** Three nodes, and `throttle_scope: account` without `per_account`. One call gets 429 with `Retry-After: 600`. Five seconds later, 30 other streams each request 20 effects for that account. The provider answers after 200 ms.

**Expected:** No call within the pause.

**Actual:** 300 calls. Each other node sends all that is due until its own first 429 arrives.

**Runs:** 3 of 3. The control, with `per_account: {rate_limit: 1000/s}`, passes.

**Cause:** The issuer has the pause in its `Budget`, but tells only the nodes that hold that budget. A node reports an inner scope only if `Scope.needsTokens`, which is false without a limit or a refusal of its own.

**Siblings (by reading):** Targets, which are the default `throttle_scope`. An account's `misconfigured` fault and open breaker. A node that restarts during the pause, or takes over a partition with a backlog for that account.

**Fix:** Send the paused and faulty inner scopes to every node with the provider's grant, as changes since its last request, and all of them in a new session. That list needs a bound (`limits__throttled_accounts_exhaust_node_heap`).
