# Python dropped a subclass's fields from event data

- **Script.** `sdks__python_event_data_loses_subclass_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** An acknowledged event lacked its discount, so the charge was 1000 instead of 700.
- **Cause.** pydantic serializes by the declared type, and nothing read event data back.
- **Fix.** `format_data` requires each field of each model in the JSON, reads each outermost model back as its own class, and compares by structure. It serves `emit_event`, `send_event`, `set_timer`, the client and the test kit. TypeScript refuses an instance whose getters show private fields.
- **Test.** `test_data_that_would_not_come_back_equal_is_refused`
- **Cost.** One decoding for each model in event data. A secret, a time in a zone such as Europe/Berlin, or a subclass under its base type now raises.
