# Nodes with P-521 keys never formed a cluster

- **Script:** `manual__own_authority_with_p521_keys_never_forms_cluster`. **Found by** the manual tester (a model).
- **Symptom:** every peer handshake failed with `NO_COMMON_SIGNATURE_ALGORITHMS`. Workers and provider calls failed likewise with such a server.
- **Cause:** BoringSSL does not offer that signature algorithm, and Netty has no setting for it.
- **Fix:** a node whose certificate or authority has such a key uses the JDK's TLS for peers, and so does one whose dial ends with that alert. A worker switches after an alert, and a provider connection is tried again with the JDK.
- **Wrong guess:** that a server always answers with `handshake_failure`. The test's provider sent `internal_error`.
- **Test:** `PeerNetworkTest.mutualTlsWorksWithP521Keys`, `WorkerGatewayTest.connectsToANodeWithAP521Key`, `HttpProviderGatewayTest.verifiesTheProvidersCertificateAndName`.
- **Cost:** the JDK's slower TLS for such keys, and one failed handshake for each connection to such a provider. Not measured.
