# One slow call blocked the probes after a 401

- **Source:** `consensus__one_slow_call_blocks_the_probes_after_a_401`. Found by the core's tester (a model).
- **Symptom:** after one refusal, the provider got no call until an earlier one had ended.
- **Cause:** the issuer allowed one call in flight during a fault, and counted the calls from before it, whose replies cannot end it.
- **Fix:** each node reports how many of its calls precede the fault. Neither those nor a lost node's count against the probe. A configured `concurrency` still counts all.
- **Test:** `ProviderFaultTest.earlierSlowCallDoesNotHoldBackTheProbeAfterARefusal`.
- **Cost:** one field of a report. The calls of a node of 0.4.0 count as before.
