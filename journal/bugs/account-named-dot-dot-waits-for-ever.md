# An account named `..` waited for its token for ever

- **Found by** a model tester of the [platform example](../platform-example.md#what-a-user-stumbles-on). No release had it.
- **How it showed:** The obligation waited as `credentials` until its TTL or a cancel, and blocked its lane.
- **Cause:** No URL of the resolver can name `.` or `..`, and that counted as a failure of the resolver, which is retried.
- **Fix:** The call fails as `invalid` without a request, as the same text in a `rest` path does. A listed account with its own token can still have such a name.
- **Test:** `ResolverTest.failsAnAccountThatNoUrlCanNameWithoutARequest`.
