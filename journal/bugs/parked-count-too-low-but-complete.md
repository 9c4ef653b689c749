# The count of parked streams was too low, but called complete

`repro/access__parked_count_is_too_low_but_complete.py`, from the tester of access and operations (a model).

**How it showed.** The status showed about 50,270 of 60,000 parked streams, with `complete` true.

**Cause.** It counts the hosts in memory, and did not know that some were left to a rescan.

**Fix.** A leader reports that it omits hosts. Both counts are then lower bounds, and `complete` is false. A durable count lost, because existing data has no starting value.

**Test.** `HostBudgetTest.countsOfHostsAreCompleteOnceAllFit`.

**Cost.** The metrics still show the lower bound without a mark.
