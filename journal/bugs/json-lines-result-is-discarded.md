# A JSON Lines result was discarded

- **Script.** `replies__json_lines_result_is_discarded`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** The result was abridged and empty.
- **Cause.** The fix for unreadable results took several documents for one broken one.
- **Fix.** A sequence of complete values, and CSV, stay text.
- **Test.** `RestConnectorTest.marksAResultThatIsNotTheDeclaredOne`
- **Cost.** None.
