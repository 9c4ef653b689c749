# A certificate error did not say why

- **Script.** `connectors__certificate_error_does_not_say_why`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** The evidence read "General OpenSslEngine problem".
- **Cause.** The reason is the cause of that exception.
- **Fix.** The cause's message is appended.
- **Test.** `HttpProviderGatewayTest.verifiesTheProvidersCertificateAndName`
- **Cost.** None known; not measured.
