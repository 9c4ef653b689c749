# The JDK's TLS engine ignored a provider's close_notify

- **Found by:** the clients' tester (a model), with `connectors__tls_close_notify_is_ignored_by_jdk_engine`. The script cannot connect on 0.2.0.
- **How it showed:** With TLS 1.3 and a P-521 key, a complete 200 without `Content-Length` timed out at every resend. A pooled connection that the provider had shut down was used again.
- **Cause:** TLS 1.3 allows a half-close, so the JDK's engine left the channel open, and `PooledConnection` waited for its end. The test showed the same with BoringSSL, if the provider keeps TCP open.
- **Fix:** A close_notify closes the channel, which ends such a response and removes the connection from use. It is a reset, because an orderly close could flush a request after its lease.
- **Test:** `HttpProviderGatewayTest.closeNotifyEndsAResponseWithoutALength`. No test covers the idle connection, which the same handler closes.
- **Cost:** A provider that waits for the peer's close_notify can see a reset instead.
