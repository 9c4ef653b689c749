# Send leases that ended on a slow node opened the provider's breaker

- **Source:** a model's reading of the code, during [the work on saturated nodes](../saturated-or-sick.md). It has no script.
- **Symptom:** in virtual time, one node whose calls missed their send lease opened the breaker of a healthy provider on the other nodes too.
- **Cause:** `GrantedPermit` counted every `NOT_SENT` as a failure, also that of a call that had an open connection.
- **Fix:** such a call counts for no breaker of a target, account or provider, and closes none. A call that gets no connection still counts.
- **Unchanged:** the breaker of the call's own stream counts it. That breaker exists only on the late leader, and holds back no other stream.
- **Tests:** `ProviderFaultTest.sendLeasesThatEndOnOneNodeDoNotOpenTheBreaker`, and its control `failedConnectionsOpenTheBreaker`.
- **Cost:** a provider whose handshakes succeed, but outlast the lease, no longer opens its breaker that way. Those calls write nothing, and their lanes back off.
