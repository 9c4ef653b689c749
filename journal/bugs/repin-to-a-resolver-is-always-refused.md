# A repin to a resolver was always refused

- **Script.** `connectors__repin_to_a_resolver_is_always_refused`
- **Found by** the connectors tester (a model).
- **How it showed.** Nothing fetched the account's token.
- **Cause.** The leader only read its cache.
- **Fix.** It resolves a missing or expired token first, and reports the resolver's error. If that token has another `account_id` than the node knew, the operator has to repeat the repin.
- **Test.** `ReplacedSettingsTest.repinFetchesTheTokenFirstAndConfirmsNoNewAccountId`
- **Cost.** A repin can wait for one request to the resolver.
