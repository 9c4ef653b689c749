# A `Duration` overflowed, and `""` was read as null

- **Script:** `clients__inexact_time_in_event_data_is_silently_changed`
- **Found by:** the client tester (a model), from an earlier lead
- **How it showed:** A provider got a negative `Duration` for `1e19`, January 2028 for the `Timestamp` `2027-13-02`, and GMT for an unknown `TimeZone`.
- **Cause:** The check of scalars covered `Temporal`, but not amounts, zones, ids or currencies.
- **Fix:** It covers them and calendars, and compares a numeric `Duration` with its text. No date parser is lenient. A string of digits is still epoch seconds for an `Instant`, as `"500"` is 500 for a number.
- **Test:** `SilentChangeTest.refusesAnOverflowingDurationAndEmptyText` and `refusesATimeThatALenientParserWouldChange`.
- **Cost:** None known.
