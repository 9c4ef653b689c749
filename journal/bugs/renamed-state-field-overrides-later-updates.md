# A renamed state field overrode every later update

- **Script.** `sdks__renamed_field_overrides_every_later_update`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** In Python and TypeScript, a balance was paid out at each request after its field was renamed.
- **Cause.** A field that the type read but did not write counted as unknown, and was added after `set` had checked the value.
- **Fix.** Python's aliases are known names. The merged value is read back, and must equal what was set. A field that a validator reads is never kept: the event fails until it is declared as removed.
- **Test.** `test_an_alias_is_no_unknown_field`, `test_a_field_that_a_validator_renames_is_not_kept`, and "a field that the schema renames is not kept" in `unknown-fields.test.ts`
- **Cost.** Two more decodings of a value that keeps a field. A rename by a validator under a stable identity now needs `removed_fields`.
