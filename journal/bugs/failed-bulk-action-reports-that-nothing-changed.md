# A failed bulk action reported that nothing had changed

Script: `leads__failed_bulk_action_reports_that_nothing_changed`. Found by the tester of the leads (a model).

**How it showed.** `mayHaveTakenEffect()` was false after 2,000 cancellations.

**Cause.** The exception described only the last page's request.

**Fix.** Unless it is a dry run, a failure after the first page says that the action may have taken effect. The CLI prints that from the same flag.

**Sibling.** A 400 or 409 for the repeat of an operator's command also cleared the flag, although the first attempt may have been applied. It no longer does.

**Test.** `OperatorCommandTest.refusalOfARepeatDoesNotDenyTheEffectOfAnEarlierAttempt` and
`OperatorCommandTest.reportsThatTheEarlierPagesOfAFailedActionTookEffect`.

**Cost.** None.
