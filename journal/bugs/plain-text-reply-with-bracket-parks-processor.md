# Text in brackets counted as an abridged result

- **Script:** `connectors__plain_text_reply_with_bracket_parks_processor`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** After `[OK] sent`, `result()` threw.
- **Cause:** Any body that starts with `[` was taken for JSON.
- **Fix:** An array must continue with a container or a string.
- **Test:** `ReplyBodyTest.takesTextInBracketsForNoResult`.
- **Cost:** None known.
