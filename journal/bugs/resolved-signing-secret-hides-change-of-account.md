# A resolved signing secret hid a change of account

- **Script.** `leads__resolved_signing_secret_hides_change_of_account`
- **Found by** the leads tester (a model).
- **How it showed.** A doubt was resent with another account's static token.
- **Cause.** With a resolver, the fingerprint had only the `account_id`.
- **Fix.** The low 32 bits also have the static secrets that select the account. A node retains their former values, as without a resolver.
- **Test.** `ResolverTest.pinsADoubtToAStaticTokenBesideAResolvedSigningSecret`
- **Cost.** Only with both kinds of secret: a doubt from 0.4.0 needs a lookup or a repin after the upgrade.
