# A returning node served a revoked token

- **Source:** `access__returning_node_serves_revoked_token`. Found by the access tester (a model).
- **Symptom:** a node that was paused or stopped during a revocation let the token read, append and create an admin token.
- **Cause:** it trusted its stored list of tokens at any age.
- **Fix:** `MetadataLease` holds while a majority of the metadata voters has answered gossip that was sent in the last 3 s, and its metadata is adopted. Without it, scoped tokens get 503 and their tails wait. The three routes for monitoring and routing are exempt. It needs no new message, so it also works beside 0.2.0.
- **Rejected:** sending the token with each forwarded request covers neither local routes nor a returning node that leads.
- **Test:** `TokenRevocationTest.aNodeThatMayHaveMissedARevocationDoesNotServeTheToken` and `MetadataLeaseTest`.
- **Cost:** a node that does not reach that majority refuses scoped tokens, even for a partition that still has its quorum. A node can still accept a request up to 3 s after a revocation.
