# A Java append overtook an earlier `appendAndWait`

- **Script.** `sdks__java_append_overtakes_earlier_append_and_wait`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After an outage, up to 25 of 30 streams were in reverse order.
- **Cause.** `appendAndWait` bypassed the batcher for an idle stream, so later calls did not queue behind it.
- **Fix.** It always appends through the batcher, and waits with a repeat.
- **Test.** `ClientFailureTest.failsAnAppendBehindAFailedAppendAndWait`
- **Cost.** Two requests instead of one. If only the wait is refused, the events are stored, and the exception says that it may have taken effect.
