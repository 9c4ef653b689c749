# The feed reported `caught_up` with outcomes left

Script: `undo__feed_reports_caught_up_before_older_outcomes`. Found by the tester of the operator's undo tools (a model).

**How it showed.** The CLI exited with 0 at 67 of 120 outcomes.

**Cause.** The cursor kept the number of partitions that had been at their end, however long ago.

**Fix.** Only partitions that the same request has read count. A reader whose every page is full does not see `caught_up`, which is then true to the facts.

**Test.** `ListingApiTest.reportsCaughtUpOnlyAfterReadingEveryPartitionInOneRequest`.

**Cost.** The last request reads every partition. Speed not measured.
