# A result over 64 KiB looked like no result

- **Found by** a review of the source (by a model).
- **How it showed.** A processor read a null result, so a chain continued with an empty id.
- **Cause.** The result was dropped without a mark.
- **Fix.** The outcome has `abridged_result` with the short top-level fields, and `result()` throws. Code that ignores it parks, and the deploy that corrects it still finds the id.
- **Not done, or wrong at first.** A higher limit has the same edge. A partial `result` would make an omitted field look absent.
- **Test.** `ProcessorTestKitTest.abridgedResultCannotBeReadAsAWholeOne`, `ReplyBodyTest.tellsAnUnreadableResultFromNone`
- **Cost.** Two replicated fields, from feature version 2. A processor that reads such a result parks until it calls `abridgedResult()`.
