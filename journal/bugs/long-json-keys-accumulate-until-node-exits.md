# Long JSON keys accumulated on the heap

- **Source:** `access__long_json_keys_accumulate_until_node_exits`. Found by the access tester (a model).
- **Symptom:** 600 events with keys of 49,000 characters ended a node with a heap of 256 MiB.
- **Cause:** Jackson's shared symbol table retained the keys of every request.
- **Fix:** `JsonInput` gives each document its own factory.
- **Test:** `RequestLimitsTest.keepsNoKeyOfAParsedDocument`.
- **Cost:** a symbol table for each request. Not measured.
