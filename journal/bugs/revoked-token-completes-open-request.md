# A revoked token completed a request that it had opened

- **Source:** `access__revoked_token_completes_open_request`. Found by the access tester (a model).
- **Symptom:** a body that ended 70 s after the revocation created an admin token.
- **Cause:** the token was checked only at the headers, and a small body had no timeout.
- **Fix:** `BodyReader` checks the token again at the end of the body, and every incomplete body has the transfer timeout.
- **Test:** `RequestLimitsTest.refusesABodyThatEndsAfterItsTokenWasRevoked` and `timesOutASmallBody`.
- **Cost:** a small body that takes over 60 s gets 408.
