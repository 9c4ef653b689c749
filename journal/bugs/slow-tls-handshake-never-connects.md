# The Java client never connected if the TLS handshake took over 2 s

- **Script:** `clients__slow_tls_handshake_never_connects`
- **Found by:** a tester of the clients and connectors (a model). 0.2.0 has it too.
- **Cause:** The connect timeout, which includes the handshake, was a fixed 2 s.
- **Fix:** It is four fifths of `requestTimeout`. It must end before the attempt does, since only then is the request known to be unsent.
- **Test:** `ClientHandshakeTest`, which failed without the fix.
- **Cost:** An address that drops packets fails an attempt after 8 s instead of 2. Probes leave such a node as early as before, if the client knows another.
