# A keyless job was aborted if the body of its 2xx was lost

- **Found by:** a tester (a model), by reading. No release has it, and it was not run on real processes.
- **How it showed:** A send whose 2xx ended with a closed connection or a timeout counted as unanswered. So it was aborted at its lapse, and not [near the end of `doubt_timeout`](keyless-abort-ends-job-that-provider-accepted.md).
- **Cause:** Only a response that the connector had read was marked as acknowledged.
- **Fix:** The status alone marks it.
- **Test:** `HttpProviderGatewayTest.successStatusAcknowledgesASendWhoseBodyIsLost`.
- **Cost:** With `abort` but neither keys nor a lookup, such a reply blocks its lane for most of `doubt_timeout`, unless the obligation is cancelled. 0.2.0 waited for all of it.
