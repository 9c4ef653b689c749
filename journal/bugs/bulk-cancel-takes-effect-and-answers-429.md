# A bulk action was applied, and answered with 429

Script: `clients__bulk_cancel_takes_effect_and_answers_429`. Found by the tester of the clients (a model).

**How it showed.** 2,000 obligations were cancelled, and the answer was 429.

**Cause.** `Listing` reserved its response after the partitions had acted, and passed on a later partition's refusal.

**Fix.** Overload is checked before the first partition acts. After that, the response is reserved unconditionally, and a partition's 4xx ends the page with its
items and a token.

**Test.** `OperatorCommandTest.refusesABulkActionBeforeItsFirstChangeIfResponsesAreAtTheirLimit` and `endsAPageAtAnOverloadedPartitionAfterAnotherHasActed`.

**Cost.** The pages of bulk actions that are already running can exceed the response budget. Speed not measured.
