# The feed reported `caught_up` for a time range from before the upgrade from 0.1.0

No script. Found by an earlier audit (a model).

**How it showed.** A query for such a range returned no outcome, and `caught_up`.

**Cause.** Entries of 0.1.0 do not write the outcome log.

**Fix.** A partition whose counters have more outcomes than its log refuses a time range that begins before both its first logged outcome and its upgrade to
feature version 2. The 409 names a time from which the feed is complete. A request without a range still follows the feed from its start, as documented.

**Rejected.** Indexing the old outcomes reads every record, and puts them behind newer ones.

**Test.** `OutcomeFeedTest.refusesATimeRangeThatCanIncludeAnOutcomeOfAnUnversionedEntry`.

**Cost.** Such queries fail. A cluster that ran 0.2.0 in between can also refuse a range that begins after that upgrade, if a partition had no outcome until
then. One field in the partition's header.
