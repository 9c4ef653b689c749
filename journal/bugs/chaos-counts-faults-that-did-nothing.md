# A fault run counted faults that did nothing, and excused too many expiries

- **Found by** a model that compared the tests with those of 0.1.0.
- **How it showed:** `read_error` and `flipped_bit` appeared in `fault_counts` when the node had no table file, or a compaction had deleted it. Sixteen kinds of fault switched off the limit on expiries for every provider.
- **Cause:** `FaultSchedule` counted a fault before it ran, and derived outages from the fault's kind alone, including the pause that follows it.
- **Fix:** a fault counts once it has run. The two table faults repeat until the node's `rebuild_count` has grown, and fail the run after five files. A node without a table file is restarted first.
  Each injector now reports its own outage. `deploy`, `leader_churn`, `replacement_dies` and a single slow or full disk excuse nothing. A provider's fault excuses only that provider's obligations, and it and a pause of all workers end when they are removed.
  Faults of a majority still excuse expiries: no obligation can be sent during them.
- **Tests:** `ChaosRunTest.faultThatCouldNotBeInjectedIsNotCounted` and `providerOutageAffectsOnlyItsOwnObligations`.
- **Result:** one run of 60 s at 100 events/s, with eight of the changed faults, had no violation, and 1 of 546 obligations in scope expired. Its first `read_error` caused no rebuild, so a second file was damaged.
  The restart for a missing table file did not occur in it.
- **Cost:** none to the product.
