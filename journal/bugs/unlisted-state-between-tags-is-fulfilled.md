# An unlisted state between tags was fulfilled

- **Script:** `connectors__unlisted_state_between_tags_is_fulfilled`
- **Found by:** the tester of the evidence rules' fixes (a model). No release had it.
- **How it showed:** `{"state":"rejected"}` between a warning and a comment was `fulfilled`. In the other direction, the states `"APPLIED"` and `""` stayed in doubt.
- **Cause:** In markup, only six failure words counted. The default of `applied_states` lacked `applied`.
- **Fix:** Any `state` outside scripts and attributes makes the reply unknown. `applied` is listed, and an empty state counts as none.
- **Test:** Rows of `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`
- **Cost:** A page whose text shows a `state` field stays in doubt.
