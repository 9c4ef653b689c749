# One slow call put its node behind the backlog of another

- **Script:** `core__slow_call_puts_quiet_stream_behind_backlog`
- **Found by:** the tester of [the yield](node-cut-from-provider-holds-concurrency-of-cluster.md) (a model), which caused it. No release had it.
- **How it showed:** After a call of 9 s in 1 of 16 slots, the node got no permit for 9 s, and an obligation expired.
- **Cause:** The yield did not depend on how many slots the node had held.
- **Fix:** Its duration is multiplied by that fraction of the limit.
- **Test:** `ProviderReachTest.slowCallsInFewSlotsDoNotPutTheirNodeBehindABacklog`
- **Cost:** A node that hangs in a part of the slots yields for less time. Not measured.
