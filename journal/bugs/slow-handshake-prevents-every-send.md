# A slow handshake prevented every send

- **Found by:** the clients' tester (a model), with `connectors__slow_handshake_prevents_every_send`. 0.2.0 had it too.
- **How it showed:** With a `call_timeout` of 4 s and a TLS handshake of 2.2 s, a healthy provider saw 8 handshakes and no request in 40 s.
- **Cause:** A call waits for a connection for at most half of `call_timeout`, and within its send lease. The pool closed a connection that came too late, so each retry began another handshake.
- **Fix:** Such a connection becomes idle, and serves the retry. Since a backoff can outlast `connection_idle_timeout`, the pool also replaces it, at most once a second and for a minute, until a call uses one or a connection fails.
- **Rejected:** A longer wait would not help beyond the send lease, and would void the bound on a call that an operator's resolution relies on. A longer idle time risks a request on a connection that the provider is closing.
- **Test:** `HttpProviderGatewayTest.retryUsesTheConnectionThatOpenedTooLate` and `replacesALateConnectionThatExpiresBeforeTheRetry`. Two older tests waited for the unused connection to close before they checked that nothing was written. They now advance the clock to its expiry first.
- **Beyond the send lease:** With a handshake of 6.5 s and a `call_timeout` of 20 s, the script passed 2 of 2 runs, each with one handshake and one request.
- **Cost:** Up to a minute of unused handshakes after a call that found no connection in time. With such a provider, a call after idle time still needs a retry.
