# A plain text success proved nothing

- **Script.** `replies__plain_text_success_stops_a_provider_of_0_4_0`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** Each "OK" ended as unknown.
- **Cause.** Any text seemed able to hide a value at a pointer.
- **Fix.** A send's reply without `{` or `[` is decided by its status. A lookup's is not, since a page must not prove absence.
- **Test.** `RestConnectorTest.readsOnlyWhatIsDeclared`
- **Cost.** None.
