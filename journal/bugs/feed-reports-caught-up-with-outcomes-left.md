# The feed reported `caught_up` with outcomes left

Script: `history__feed_reports_caught_up_with_outcomes_left`. Found by the tester who checked request histories (a model).

**How it showed.** A saved cursor gave `caught_up` after 39 of 48 outcomes.

**Cause.** The cursor kept the number of partitions that had been at their end, however long ago.

**Fix.** Only partitions that the same request has read count. A reader whose every page is full does not see `caught_up`, which is then true to the facts.

**Test.** `ListingApiTest.reportsCaughtUpOnlyAfterReadingEveryPartitionInOneRequest`.

**Cost.** The last request reads every partition. Speed not measured.
