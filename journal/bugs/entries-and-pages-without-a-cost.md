# More entries and pages had a cost that no limit counted

- **Source:** a lead from reading `Dispatcher.startRebuild`, `OperatorApplier`, `StreamLister`, `BackfillRunner` and `StreamWriter.markPending` (a model), without a script.
- **Symptom:** shown in unit tests only: a scan read any number of bytes, and one entry took any number of cancellations of large obligations.
- **Cause:** scans of heads and of state entries were bounded by count. Operators' commands counted by their own size. Each event searched all checkpoints for each processor.
- **Fix:** every scan ends at 4 MiB, which bounds listings, backfill pages and the pages of a state that is loaded or reset. `CommandCosts` counts the obligation of an operator's command, and the processors of an append. `StreamWriter` indexes over 8 checkpoints by id.
- **Test:** `BufferedStoreTest.endsAScanAtItsSizeAndContinuesWithTheBufferedKeys` and `EntryCostTest.cancelsLargeObligationsInSmallEntries`. The index changes no result, and has no test of its own.
- **Cost:** the leader reads the obligation of an operator's command once more.
