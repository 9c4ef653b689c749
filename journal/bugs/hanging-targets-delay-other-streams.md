# One stream's hanging targets stopped the others

Script: `known__hanging_targets_delay_other_streams`.

- **Found by** a tester of known faults (a model).
- **How it showed.** Other streams' effect p99 was 20 s.
- **Cause.** Silence or failures across four targets stopped the whole account.
- **Fix.** They also have to span four streams. `StreamBreakers` stops a single stream in its partition's leader, before it asks for permits, and bounds its unanswered calls at half of the default permits.
- **Test.** `ProviderFaultTest.oneStreamWithManyFailingTargetsOpensNoBreakerForOthers` and `StreamBreakerTest`.
- **Cost.** With fewer than four streams on a node, an outage leaves `breaker_state` closed. A stream starts at most 512 calls before its first reply. Four hanging streams on one node still stop their account. Speed was not measured.
