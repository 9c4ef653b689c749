# A `Duration` overflowed, and `""` was read as null

- **Script:** none. It was a lead.
- **Found by:** a tester who read `Coercions` (a model)
- **How it showed:** `1e30` was accepted as a `Duration`.
- **Cause:** The check of scalars covered `Temporal`, but not amounts, zones, ids or currencies.
- **Fix:** It covers them, and compares a numeric `Duration` with its text.
- **Test:** `SilentChangeTest.refusesAnOverflowingDurationAndEmptyText`.
- **Cost:** None known.
