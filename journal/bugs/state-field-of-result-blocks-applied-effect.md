# A result's own `state` field blocked an applied effect (partly open)

- **Script:** `connectors__state_field_of_result_blocks_applied_effect`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** `"unblocked"` counted as a failure. With a lookup, `"cancelled"` was resent instead of looked up. With only an abort, any `state` is resent.
- **Cause:** The list of words matched inside words, and came before the lookup.
- **Fix:** Negated words do not match, and a provider with a lookup is asked about every unrecognized state. For a provider with only an abort I tried `applied`, and took it back: `"bounced"` would be `fulfilled`, which is worse than waiting for the key window's abort. **That case is open**, so the script still fails.
- **Test:** `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect` and `HttpConnectorTest.asksAProviderThatCanTellInsteadOfGuessing`, whose row for `failed` with a lookup is now pending.
- **Cost:** One lookup for such a reply.
