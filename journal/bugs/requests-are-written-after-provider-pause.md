# Requests were written after a pause

Script: `leads__requests_are_written_after_provider_pause`.

- **Found by** the tester of leads (a model).
- **How it showed.** Calls that waited for a connection started 2 s after the pause was acknowledged.
- **Cause.** `tryStart` tested only the lease and the tokens.
- **Fix.** It also refuses during a pause or a Retry-After of any of its scopes.
- **Test.** `ProviderFaultTest.pauseRevokesAPermitWhoseRequestIsNotWritten`.
- **Cost.** Each such attempt ends as `not_sent`.
