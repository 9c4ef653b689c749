# Nested encodings of an echoed secret were stored

- **Found by** the tester of the connectors' fixes (a model), as a lead. `RedactorTest` reproduced it.
- **How it showed.** A token with HTML entities, in hexadecimal, or escaped and then in base64, was not redacted.
- **Cause.** `Redactor` encoded the secret in advance, which cannot cover every mix of escapes inside base64.
- **Fix.** It also decodes each run of base64, two levels deep, and replaces the run if the data has the secret. Entities count as escapes.
- **Not done.** Compressed, encrypted or truncated echoes are not recognized. No list of encodings can be complete.
- **Test.** `RedactorTest.redactsBase64OfAnEscapedSecret`, `redactsAnyMixOfEscapes` and `redactsHexadecimalBytes`
- **Cost.** Four decodings of each run that is long enough to hold a secret; not measured.
