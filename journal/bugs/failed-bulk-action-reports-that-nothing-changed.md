# A failed bulk action reported that nothing had changed

Script: `leads__failed_bulk_action_reports_that_nothing_changed`. Found by the tester of the leads (a model).

**How it showed.** `mayHaveTakenEffect()` was false after 2,000 cancellations.

**Cause.** The exception described only the last page's request.

**Fix.** Unless it is a dry run, a failure after the first page says that the action may have taken effect. The CLI prints that from the same flag.

**Test.** `OperatorCommandTest.reportsThatTheEarlierPagesOfAFailedActionTookEffect`.

**Cost.** None.
