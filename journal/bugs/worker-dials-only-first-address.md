# A worker dialed only the first address of a name

- **Found by:** A model, by reading the source.
- **Script:** None; it was a lead.
- **How it showed:** With a dead first address, the connection failed although the second answered. A rejected certificate was logged only as "General OpenSslEngine problem".
- **Cause:** `NodeSocket.open` resolved the name to one address, and the log omitted the cause of an exception.
- **Fix:** It tries each address in turn. The log names the innermost cause.
- **Failed attempts and rejected fixes:** None.
- **Test:** `NodeSocketTest`. The certificate's cause was seen in the log of `WorkerGatewayTest.connectsOverTlsOnlyToTheCertifiedHostName`, and is not asserted.
- **Cost:** Each silent address adds up to 1 s to a connection.
