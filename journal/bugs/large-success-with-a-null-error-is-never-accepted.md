# A large success with a null error was never accepted

- **Script.** `replies__large_success_with_a_null_error_is_never_accepted`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** The call was repeated.
- **Cause.** A pruned body seemed to hide a value below any of the root's fields.
- **Fix.** Only an array or object that has values can have lost one.
- **Test.** `RestConnectorTest.readsTheFieldsBesideLongArrays`
- **Cost.** None.
