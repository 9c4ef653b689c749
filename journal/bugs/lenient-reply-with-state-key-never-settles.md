# A whole reply with a `state` key anywhere never settled

- **Script:** `connectors__lenient_reply_with_state_key_never_settles`
- **Found by:** the clients tester (a model).
- **How it showed:** A 200 with `NaN` beside `"state":"applied"` or an address, and a page whose script has `{state: 1}`, were resent without end.
- **Cause:** In a body that is no strict JSON, that key counted at any depth and with any value.
- **Fix:** A lenient parser clears one whole object whose own `state` is missing or `applied`. A whole page counts only if it quotes a state without an effect.
- **Test:** `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`
- **Cost:** The result of such a reply is marked as abridged. A `state` beside Python's `True` or `None` stays unknown.
