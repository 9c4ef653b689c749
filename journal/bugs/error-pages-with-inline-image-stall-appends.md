# Error pages with an inline image stalled appends

- **Script:** `connectors__error_pages_with_inline_image_stall_appends`
- **Found by:** the tester of [the redaction's fix](nested-encodings-of-a-secret-are-stored.md) (a model), which caused it. No release had it.
- **How it showed:** 200 pages of 120 KB blocked appends for over 10 s.
- **Cause:** Each run of base64 was searched for every encoding of every secret, at four alignments.
- **Fix:** Only printable text in the decoded data is searched, and of a message only what can reach its kept part.
- **Test:** `RedactorTest.searchesNoBinaryDataInBase64` and `decodesNoBase64BeyondTheKeptLength`
- **Cost:** None known.
