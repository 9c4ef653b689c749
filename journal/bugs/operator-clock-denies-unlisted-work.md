# An operator's clock could deny work that nobody had listed

- **Found by** a model, by reading. No release had it.
- **How it would show:** The manual took `--listed-at` from the operator's `date`, and the leader compared it with the times of records. With a clock that is ahead, `resolve --all --expired` also denied work that was withheld after the listing, and `resubmit --all` could then repeat its effect.
- **Fix:** `surety cluster time` gives the cluster's own time, and the manual uses it. A `listed_at` over 1 s in the cluster's future gets 400.
- **Limit:** A time from another clock that is ahead by less than the age of the listing cannot be recognized.
- **Tests:** `OperatorCommandTest.refusesABulkFindingWhoseListingIsInTheFuture`, and `DiskCopyIT` for the command.
