# A result's own `state` field blocked an applied effect

- **Script:** `connectors__state_field_of_result_blocks_applied_effect`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** `"unblocked"` counted as a failure. With a lookup, `"cancelled"` was resent instead of looked up. With only an abort, any `state` was resent until the key window closed.
- **Cause:** A list of failure words came before the lookup, and a connector had no way to ask for an abort without declining.
- **Fix:** Such a reply is the new evidence `inconclusive`. A lookup decides it, or else an abort at once, which reports the effect or bars the key. It no longer renews the retention, as `pending` does.
- **Not done, or wrong at first:** `applied` would fulfil `"bounced"`. `declinedPendingAbort` would mark every success as `late`. A state that looks like running work is still resent, since an abort would stop it.
- **Test:** `InconclusiveReplyTest`, and `HttpConnectorTest.asksAProviderThatCanTellInsteadOfGuessing`, whose rows for unknown states now expect `inconclusive`.
- **Cost:** One more call, an SDK constant, and a replicated field from feature version 2. Running work that is reported by a 200 with an unusual word, instead of `pending` or 202, is aborted and recorded as `declined`.
