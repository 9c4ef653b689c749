# The pages of one lookup used two accounts

Script: `leads__secret_replaced_between_lookup_pages_expires_applied_effect`.

- **Found by** the tester of leads (a model).
- **How it showed.** The obligation was pinned to another account's token, whose abort expired an applied effect.
- **Cause.** Each page of a verifying lookup read the current secret, and the last one was pinned.
- **Fix.** Every page uses the first page's secret. Restarting instead would never end for a token that is renewed often.
- **Test.** `PinnedSettingsTest.usesOneSecretForAllPagesOfAVerifyingLookup`.
- **Cost.** None.
