# The conformance suite skipped an abort check without a lookup

- **Found by:** a tester (a model), by reading. No release has the check.
- **How it showed:** A connector with `abort` and no lookup passed, although it answered `aborted` for work that later took effect.
- **Cause:** `abort_before_settlement` was nested in the condition of `slow_settlement`, which needs a lookup.
- **Fix:** It needs only `abort` and `setSettlementSuspended`, and repeats an abort that answers `pending`.
- **Test:** `ConformanceTest.checksTheAbortOfUnfinishedWorkWithoutALookup`.
- **Cost:** One more check for such connectors.
