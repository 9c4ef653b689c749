# A scoped token sent a secret to a new URL through a removed provider

- **Script:** `access__scoped_token_sends_secret_through_removed_provider`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** `set-account` on a removed provider with an open obligation got 200, and the URL got the root token.
- **Cause:** [The rule](admin-token-sends-node-secret-to-any-url.md) skipped removed providers, whose open obligations are still sent.
- **Fix:** It compares the URLs twice, with and without removed providers.
- **Test:** `SecretUrlRulesTest.refusesANewUrlOfARemovedProvider`, seen to fail without the fix.
- **Cost:** none known.
