# Python's bytes of 0.4.0 parked their stream

- **Script.** `values__python_bytes_stored_by_0_4_0_park_their_stream`
- **Found by** a tester of the fixes to the SDKs (a model). Release 0.4.0 does not have it.
- **How it showed.** After the upgrade, a `bytes` field with a hexadecimal digest could not be read until the source changed. A key of the type `bytes` and a `TypedDict` had no model in which to declare the encoding.
- **Cause.** [A text that can be Base64 is refused](python-reads-java-bytes-as-base64-text.md).
- **Why the refusal stays.** Python 0.4.0 stores `b"YWJj"` as `"YWJj"`, and Java 0.4.0 stores the bytes of `abc` as the same text. No entry records its writer's language, so either reading is a guess that can send wrong bytes.
- **Fix.** `SURETY_BYTES_ENCODING=utf8` in the worker's environment declares the encoding of all such fields, without a change of the source. The error names it, and it is a step of the upgrade.
- **Test.** `test_the_environment_can_declare_the_encoding_of_bytes`. The script is adapted: if the event fails with an error that names the step, it takes that step, and still expects both charges.
- **Cost.** Without the step, the stream still parks, and loses nothing.
