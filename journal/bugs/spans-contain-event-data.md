# Spans had a value of the event's data

- **Source:** `access__spans_contain_event_data`. Found by the tester of the API and access (a model).
- **Symptom:** a span's status quoted an IBAN.
- **Cause:** `DataCodec.createMismatch` put Jackson's message, which quotes the input, on the line that spans export.
- **Fix:** the first line has the field and the type, and Jackson's text follows on the second.
- **Test:** `MismatchMessageTest`.
- **Cost:** a table of failures, which shows the first line, no longer shows the value. `--json` does.
