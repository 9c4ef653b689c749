# A reply over 8 MiB was repeated

- **Script.** `connectors__reply_over_8_mib_is_repeated_until_doubt_timeout`
- **Found by** the connectors tester (a model).
- **How it showed.** A successful reply of 10 MB of numbers counted as no answer.
- **Cause.** Only strings were shortened while the body arrived.
- **Fix.** Arrays and objects are cut too, and the tree is pruned harder near its bound. A body that still does not fit is discarded, and satisfies only a status rule of `rest` that no pointer rule could override. A compressed body may have 8 MiB.
- **Not done, or wrong at first.** A discarded body at first satisfied a status rule of `http` too, although it could hide a `state`. It still proves nothing there.
- **Test.** `RestConnectorTest.readsTheFieldsBesideLongArrays`, and `HttpProviderGatewayTest.readsTheStateAfterAnOversizedArray`, which replaces a test of the old result
- **Cost.** Compressed bodies over 1 KiB are parsed off the event loop.
