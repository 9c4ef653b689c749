# An unlisted failure state confirms the refusal of another obligation

- **Found by:** the effects tester (a model), with `connectors__unlisted_failure_state_confirms_a_refusal`.
- **How it showed:** With `abort` and `applied_states`, a misconfigured provider answered one obligation with a bare 400, and another with 200 and `"state":"error"`. The first failed as `invalid`, although no request had succeeded.
- **Cause:** The connector read the unlisted state as pending, which `RefusalTracker` counts as accepted work.
- **Fix and cost:** The reply is unknown. See [the bug with the same cause](unlisted-success-state-is-declined-after-key-retention.md).
- **Test:** `HttpConnectorTest.asksForNoAbortIfAppliedStatesIsSet`, with `error`.
