# `102 Processing` was taken for the final response

- **Script.** `reports__interim_response_is_final`
- **Found by** a tester of users' reports (a model).
- **How it showed.** An applied charge stayed in doubt.
- **Cause.** Only 100 and 103 were skipped.
- **Fix.** Every 1xx but 101 is skipped.
- **Test.** `HttpProviderGatewayTest.readsTheFinalResponseAfterAnyInterimOne`. `HttpStatusesTest` now closes the connection after a 1xx, and `doesNotTakeAnInterimResponseForTheNextCalls` ends by `call_timeout`; their assertions are unchanged
- **Cost.** None known; not measured.
