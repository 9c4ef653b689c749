# Without TLS, a corrupted append, delivery or result was committed

- **Found by** the audit of frame checksums (a model); number 9 of the known bugs.
- **Symptom:** in unit tests, a flipped bit in a result or an append was accepted.
- **Cause:** only TCP's checksum covered those connections.
- **Fix:** a worker's messages start with a field that has their length and CRC-32C. Older parsers skip it, and a node sends it to a worker that does. The Java client sends `Surety-Checksum` over the path, query and body. A mismatch gets 408, which clients repeat.
- **Test:** `WorkerFramesTest`, `WorkerGatewayTest.closesInsteadOfUsingACorruptedResult`, `EventApiTest.storesNoAppendThatWasCorruptedInTransit`, `JavaClientTest.sendsAChecksumWithEachAppendAndRepeatsOneThatArrivedCorrupted`.
- **Cost:** 10 bytes for each message and 27 for each request, and a CRC at each end. Not measured. Older workers and clients, requests without a body, and HTTP responses stay unprotected.
