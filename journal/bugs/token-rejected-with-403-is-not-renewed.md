# A token that got 403 was not renewed

- **Script.** `reports__token_rejected_with_403_is_not_renewed`
- **Found by** the reports tester (a model).
- **How it showed.** Obligations expired although the resolver had a valid token.
- **Cause.** Only a 401 or a misconfigured account rejected a token.
- **Fix.** Any refusal, or a 2xx that proves nothing, renews a token that is 8 s old, in the background.
- **Not done, or wrong at first.** Expiring the token would let one forbidden resource stop its account while the resolver is down.
- **Test.** `ResolverTest.renewsATokenAfterARefusalAndUsesItMeanwhile`
- **Cost.** One request to the resolver every 8 s for an account with refused work.
