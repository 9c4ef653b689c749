# Python read Java's bytes as their Base64 text

- **Script.** `leads__python_reads_java_bytes_as_their_base64`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A provider got a wrong address.
- **Cause.** pydantic reads a `bytes` field as UTF-8, and Jackson writes Base64.
- **Fix.** A `bytes` field without a declared encoding refuses a text that is valid Base64, when it is read or set. Other texts that 0.4.0 stored can only be UTF-8, and stay readable without a change.
- **Test.** `test_bytes_are_read_in_the_encoding_that_their_model_declares`
- **Cost.** A model with a `bytes` field should declare `val_json_bytes`. Otherwise an ambiguous value fails its event.
