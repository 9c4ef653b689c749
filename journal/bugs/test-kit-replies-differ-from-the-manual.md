# Two scripted replies of the test kit differed from the manual

- **Found by:** The manual's tester (a model).
- **Script:** `manual__test_kit_replies_differ_from_the_manual`
- **How it showed:** `neverAnswered()` gave its outcome after 36 h instead of 24 h, and `invalid(...).afterPending(...)` gave `Unknown`.
- **Cause:** The default contract had no request lifetime, so the last resend lapsed after 36 h. No lookup can report `invalid`.
- **Fix:** The default contract has a request lifetime of 6 h, and `enqueueReplies` refuses the second reply.
- **Failed attempts and rejected fixes:** None.
- **Test:** `ProcessorTestKitTest.unansweredObligationIsUnknownAfterTheDoubtTimeout` and `refusesAnInvalidReplyAfterPending`.
- **Cost:** A test that counts the calls of a doubt of many hours may see another number.
