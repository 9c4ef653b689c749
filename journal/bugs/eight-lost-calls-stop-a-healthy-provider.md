# Eight lost calls stopped a healthy provider

- **Source:** `consensus__eight_lost_calls_stop_a_healthy_provider`. Found by the core's tester (a model).
- **Symptom:** with a `call_timeout` of 2 minutes, other streams' obligations expired without a call.
- **Cause:** only a reply or a timeout of the same calls ended a stall.
- **Fix:** a stalled scope allows one call at the intervals of an open breaker's first sends, from 2 s to a minute. Its reply ends the stall. `breaker_state` still shows only the cluster's breaker, since a stall is one node's.
- **Test:** `ProviderFaultTest.stalledScopeGetsAProbeBeforeItsCallsTimeOut`.
- **Cost:** while a provider hangs, each node adds a few doubts before the first timeout.
