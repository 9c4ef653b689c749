# Parked streams beyond the budget were never retried

`repro/deploys__parked_streams_beyond_the_budget_are_never_retried.py`, from the tester of deploys (a model).

**How it showed.** 24 streams stayed parked after an outage, because 7,680 others filled the leaders' budgets and kept failing.

**Cause.** A host kept its share of the budget after each failed retry.

**Fix.** `ParkedRotation`: once a host finds no capacity, the others leave after a failed retry, and each pass over the index admits hosts from where the last one stopped. Hosts that are never retried leave first.

**Test.** `HostBudgetTest.retriesTheStreamsThatParkBeyondTheBudget`.

**Cost.** Failing retries still run at two a second for each processor and partition, so a round of many streams takes more than a minute.
