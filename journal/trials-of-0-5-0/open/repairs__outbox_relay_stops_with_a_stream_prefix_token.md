Rank 3: The outbox recipe's relay appends nothing if its token has a stream prefix, as the example token of guides/security.md has.

**Promise:** RE3, and recipes.md: "Its token needs the scopes `append` and `read`".

**Actual:** Every run exits with 1: `token "billing" is limited to streams with the prefix "acme/"`. The rows stay unsent, so nothing is lost. The cluster needs no archive for this.

**Origin:** 0.4.0's recipe passes. **41a16a84 has caused it.**

**Cause:** Each run now starts with `surety archive status`, which is a cluster-wide route.

**Fix:** Give that command a second token with the scope `read` and no prefix, so that the token that appends can keep its prefix.

**Runs:** 2 of 2. The control passes.
