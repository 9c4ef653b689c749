# A kept field changed the next variant of a union

- **Script.** `leads__typescript_kept_field_changes_the_next_variant`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** `get` returned `reminded: true`, which was never set, so no reminder was sent.
- **Cause.** The value was not read back after the merge.
- **Fix.** It is read back, and the event fails if it differs.
- **Test.** In `sdks/value-cases.json`: "a kept field does not become one of the next variant"
- **Cost.** One more decoding of a value that keeps a field.
