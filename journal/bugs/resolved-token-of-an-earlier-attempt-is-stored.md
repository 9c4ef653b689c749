# An earlier attempt's token was stored

- **Script.** `access__resolved_token_of_an_earlier_attempt_is_stored`
- **Found by** the access tester (a model).
- **How it showed.** After a crash, a replayed reply put the first token into the stream and the archive.
- **Cause.** Only the secrets of the current process were redacted.
- **Fix.** An attempt commits a digest of each secret that it sends. A node that lacks one searches the reply for it, also in escaped, hexadecimal and base64 text, and then redacts it as its own. A send whose resolved token was renewed since the commit is repeated under a new attempt.
- **Not done, or wrong at first.** Not covered: secrets under 12 characters, attempts that a restore has lost, and the middle of more than 256 tokens. Attempts of 0.4.0 have [their own fix](token-of-a-doubt-of-0-4-0-is-stored-after-the-upgrade.md).
- **Test.** `ResolverTest.redactsATokenThatOnlyAnotherProcessHasHad` and `sendsNoTokenWhoseDigestTheAttemptLacks`
- **Cost.** Eight bytes for each secret in an attempt and an open obligation, from feature version 4.
