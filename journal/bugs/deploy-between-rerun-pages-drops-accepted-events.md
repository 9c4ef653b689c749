# A deploy between two pages of a rerun dropped accepted events

Script: `operator__deploy_between_rerun_pages_drops_accepted_events`. Found by the tester of the operator's tools (a model).

**How it showed.** Both pages answered 200, and 5 of 10 accepted events were charged.

**Cause.** Each page took the registered version anew.

**Fix.** The page token carries the version, also from one partition to the next, and a page gets 409 once another one is registered.

**Test.** `RerunTest.refusesAPageAfterAnotherVersionHasTakenOver`.

**Cost.** One field of the page token.
