# Events with many attributes exhausted a node's heap

- **Script:** `access__events_with_many_attributes_exhaust_node_heap`
- **Found by:** the tester of the API's fixes (a model). 0.2.0 had it too.
- **How it showed:** Appends and reads of events with 4,000 attributes ended a node of 256 MiB within seconds. Three nodes with the default heap did not exit in one run on a busy machine, but answered 388 of 495 requests with 503.
- **Cause:** A parsed attribute takes about 140 bytes, and every budget counted its serialized size of about 10.
- **Fix:** Past the first 8 attributes of an append, and the first 256 of a page, events keep them as bytes in `encoded_attributes`, in requests, log entries, records and deliveries. They are parsed for one event at a time. The rule counts for the whole append, because many events with one attribute each, or with a `traceparent` header, have the same ratio. Pages also encode what 0.2.0 stored.
- **Failed attempts and rejected fixes:** Counting 140 bytes for each attribute was rejected: one valid append of 4 MiB takes over 50 MiB, on each follower too, so it would have needed a 413. A limit on the number refuses what 0.2.0 accepted.
- **Test:** `AppendParserTest`, `EncodedAttributesTest`, and `WorkerGatewayTest.decodesAttributesForAWorkerThatDoesNotAcceptThemEncoded`.
- **Cost:** A field of `Event`, from feature version 2; until then the bug remains. A flag in the worker's hello; other workers get ordinary attributes. Speed was not measured.
