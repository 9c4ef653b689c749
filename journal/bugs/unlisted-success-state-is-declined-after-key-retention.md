# An unlisted success state renews the retention, and a charge is recorded as declined

- **Found by:** the effects tester (a model), with `connectors__unlisted_success_state_is_declined_after_key_retention`. No release had it.
- **How it showed:** An `http` provider with `abort` and no lookup charged, and answered with a `state` that `applied_states` did not list. After an outage it had forgotten the key, and its `aborted` made the obligation fail as `declined`.
- **Cause:** The connector read the state as pending, since [the partial fix for running work](unusual-running-state-is-aborted.md). Pending proves that there is no effect yet, so each replay restarted the retention. Without `applied_states`, a state that only looks like running work (`Wyoming`) did the same.
- **Fix:** Such a reply is unknown. It still stays in doubt without an early abort, but proves nothing. Only `"state":"pending"` and a 202 are pending.
- **Test:** `HttpConnectorTest.asksForNoAbortIfAppliedStatesIsSet` and `asksAProviderThatCanTellInsteadOfGuessing`. Their rows for unlisted states expected `PENDING`, which was the bug, and now expect `UNKNOWN`, as does `asksForNoAbortOfRunningWorkWithAnUnusualState`.
- **Cost:** These replies count for the circuit breakers, so a provider that reports most running work by its own `state` in a 200 gets fewer calls. Not measured.
