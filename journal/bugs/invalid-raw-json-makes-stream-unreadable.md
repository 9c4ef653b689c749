# Invalid raw JSON made a stream unreadable

- **Script:** `processors__invalid_raw_json_makes_stream_unreadable`
- **Found by:** the processor tester (a model). The unchecked attributes and enum values of a result were a lead from reading the source.
- **How it showed:** An empty `@JsonRawValue` was committed. Every page with that record, and the obligation list, was then invalid JSON.
- **Cause:** Nothing parsed what a worker wrote, and the API embeds it as it is.
- **Fix:** The SDK checks each raw value by itself, since `1,"x":2` leaves the whole document valid, and then the document. The leader checks each result (`ResultContent`), because not every SDK is ours. The state machine does not, since it must apply old entries. Readers render malformed stored text as a JSON string (`StoredJson`).
- **Test:** `SilentChangeTest.refusesRawTextThatIsNotOneJsonValue` and `checksWhatACustomSerializerWrites`, `WorkerJsonTest`, `RecordWriterTest`. The kit now refuses a raw value with conflicting keys when it is appended, as a node does. So the case of `ValueFidelityTest` for such a stored event moved to `HostRunnerTest.failsAStoredEventWithAnAmbiguousAmount`.
- **Cost:** A syntax pass over each payload in the worker, over each result on the leader, and over a worker's JSON in each read. Not measured.
