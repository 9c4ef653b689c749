# A resolved signing secret hid a change of account

- **Script.** `leads__resolved_signing_secret_hides_change_of_account`
- **Found by** the leads tester (a model).
- **How it showed.** A doubt was resent with another account's static token.
- **Cause.** With a resolver, the fingerprint had only the `account_id`.
- **Fix.** The low 32 bits also have the static secrets that select the account. A node retains their former values, as without a resolver.
- **Test.** `ResolverTest.pinsADoubtToAStaticTokenBesideAResolvedSigningSecret`
- **Cost.** Only with both kinds of secret: a doubt from 0.4.0 needs a lookup or a repin after the upgrade.
- **Why that cost stays.** Release 0.4.0 stored nothing about the static token of such a doubt, and its process, which had the token, has ended. So an unchanged token and another account's give the same state. To accept the old fingerprint would resend to either, which is this bug. The repin is the operator's declaration that the account is the same.
