# An unreadable result was stored as a whole one

- **Script.** `connectors__unreadable_result_is_stored_as_a_whole_one`
- **Found by** the connectors tester (a model).
- **How it showed.** A processor got the raw text of a reply where it expected an id or an array.
- **Cause.** The result fell back to the body as text, and only objects were checked for being cut off.
- **Fix.** Unreadable JSON gives an abridged result, and so does a body without the `result` pointer. An unframed array that ends early proves nothing.
- **Not done, or wrong at first.** At first any text that starts with a brace counted as JSON, which abridged `{id=1}`.
- **Test.** `RestConnectorTest.marksAResultThatIsNotTheDeclaredOne` and `arrayThatTheConnectionCutsOffProvesNothing`
- **Cost.** `result()` throws where it returned the wrong value.
