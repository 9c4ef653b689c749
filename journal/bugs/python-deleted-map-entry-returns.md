# A deleted map entry returned in Python

- **Script.** `leads__python_deleted_map_entry_returns`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a change from Java, an amount was charged again at each event.
- **Cause.** pydantic spells a time key differently, so the stored key counted as an unknown field.
- **Fix.** The keys of a `dict` or a `z.record` are no fields, and the merged value is read back.
- **Test.** In `sdks/value-cases.json`: "a deleted entry stays deleted if the type spells its key differently"
- **Cost.** None.
