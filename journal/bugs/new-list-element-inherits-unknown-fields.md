# A new list element inherited another's unknown fields

- **Script.** `sdks__new_list_element_inherits_unknown_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a rollback, a new invoice counted as paid, and was never charged.
- **Cause.** Any path that matched a list made the index an identity, also after the list had shifted. Java had the first half too: it paired the only element of a list with its replacement.
- **Fix.** In all three SDKs an index is an identity only for a path with `[]`, and only while the list has not shrunk and no instance has moved.
- **Test.** In `sdks/value-cases.json`: "a new tail gets no field of a shifted list", "an index is an identity only with brackets"
- **Cost.** Code that copies the elements of a list that is declared without `[]` now fails for an unknown field, and the error names the path to declare.
