# Backslashes in a reply stalled appends

- **Script:** `connectors__backslashes_in_a_reply_stall_appends`
- **Found by:** the tester of [the redaction's fix](nested-encodings-of-a-secret-are-stored.md) (a model), which caused it. No release had it.
- **How it showed:** Eight results with 30,000 backslashes blocked appends for 53 s.
- **Cause:** The pattern for a run of base64 read every further backslash again at each one.
- **Fix:** It reads at most seven.
- **Test:** `RedactorTest.searchesALongRunOfBackslashes`
- **Cost:** None known.
