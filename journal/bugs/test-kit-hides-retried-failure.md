# The test kit hid a failure whose retry succeeded

- **Found by:** A model, by reading the source.
- **Script:** None; it was a lead.
- **How it showed:** An event that threw once during `advanceTime` did not fail the test.
- **Cause:** The kit looked only at the failures that remained at the end of the call.
- **Fix:** It also checks those that were recorded during it.
- **Failed attempts and rejected fixes:** None.
- **Test:** `ProcessorTestKitTest.failureDuringAdvanceTimeIsReportedAlthoughItsRetrySucceeds`.
- **Cost:** A test that relied on it needs `allowFailures()`.
