# A 200 with the state `no_change` never settled

- **Script:** `connectors__success_state_no_change_never_settles`
- **Found by:** the clients tester (a model). No release had it.
- **How it showed:** Under a contract with only keys, `no_change` and `not_modified` were resent without end.
- **Cause:** No list of words separates every success from every failure.
- **Fix:** The default of [`applied_states`](unlisted-state-in-200-is-fulfilled.md) has these two and `unchanged`. An operator lists any other, such as `cancelled` for a cancellation.
- **Test:** Two rows of `HttpConnectorTest.readsTheDocumentedResponses`
- **Cost:** None known.
