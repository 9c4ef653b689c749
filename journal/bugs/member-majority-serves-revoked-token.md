# Three of five nodes served a revoked token

- **Script:** `access__member_majority_serves_revoked_token`
- **Found by:** the tester of the API's fixes (a model). 0.2.0 had it too.
- **How it showed:** The three nodes that had missed a revocation served the token for as long as the other two were away.
- **Cause:** [The lease](returning-node-serves-revoked-token.md) also accepted a majority of all members, which need not include a voter that stored the revocation.
- **Fix:** Only a majority of the metadata voters counts. Acknowledging a revocation only once most members have it would keep more availability, but would refuse a revocation during an outage.
- **Test:** `MetadataLeaseTest.needsRecentAnswersOfAMajorityOfTheVoters`.
- **Cost:** While two of the three metadata voters of a larger cluster are away, scoped tokens get 503.
