# The connector suite passed a false decline of a repeat

- **Script.** `kits__conformance_suite_passes_a_false_decline_of_a_repeat`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** `verifyConnector` passed a connector that read the reply to a concurrent repeat as a decline.
- **Cause.** It discarded the responses of its two concurrent sends.
- **Fix.** The connector reads both, and neither may be declined, invalid or aborted.
- **Test.** `ConcurrentSendTest`
- **Cost.** None.
