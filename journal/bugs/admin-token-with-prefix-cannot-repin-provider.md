# An admin token with a stream prefix could not repin a provider

- **Script:** `access__admin_token_with_prefix_cannot_repin_provider`. **Found by** a tester of the effect fixes (a model). A regression of [the confirmation](backlog-stalls-after-repin-of-renewed-token.md), never released.
- **How it showed:** `providers repin` failed with 403, and repinned nothing.
- **Cause:** It first confirms the secrets for the whole cluster, which such a token may not do.
- **Fix:** It goes on with the open obligations that the token can see. The backlog of a restore stays unconfirmed, [which the command reports](repin-succeeds-without-confirming.md).
- **Test:** `CommandFailureTest.repinsWithATokenThatMayNotConfirmSecrets`.
- **Cost:** None.
