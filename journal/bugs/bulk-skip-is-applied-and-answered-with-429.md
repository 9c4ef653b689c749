# A bulk action was applied, and answered with 429

Script: `undo__bulk_skip_is_applied_and_answered_with_429`. Found by the tester of the operator's undo tools (a model).

**How it showed.** 300 events were skipped, the answer was 429, and its repeat skipped 300 more.

**Cause.** `Listing` reserved its response after the partitions had acted, and passed on a later partition's refusal.

**Fix.** Overload is checked before the first partition acts. After that, the response is reserved unconditionally, and a partition's 4xx ends the page with its
items and a token.

**Test.** `OperatorCommandTest.refusesABulkActionBeforeItsFirstChangeIfResponsesAreAtTheirLimit` and `endsAPageAtAnOverloadedPartitionAfterAnotherHasActed`.

**Cost.** The pages of bulk actions that are already running can exceed the response budget. Speed not measured.
