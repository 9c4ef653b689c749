# A result within the limit was abridged

- **Script.** `connectors__result_within_the_limit_is_abridged`
- **Found by** the connectors tester (a model).
- **How it showed.** 400 kB of emoji, and 100 kB beside a long array, were lost.
- **Cause.** Emoji were written as escapes, and any pruning lowered the limit.
- **Fix.** They are written as UTF-8. The pruner records what it has cut, and any other part has the full limit.
- **Not done, or wrong at first.** In a body of over 8 MiB, a result still has the limit of 64 KiB.
- **Test.** `ReplyBodyTest.keepsEmojiAndUnpairedSurrogatesWithinTheLimit`, `RestConnectorTest.abridgesOnlyAResultThatWasCut`
- **Cost.** None.
