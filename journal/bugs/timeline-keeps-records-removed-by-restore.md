# The console's timeline kept a record that a restore had removed

- **Script:** `console__timeline_keeps_records_removed_by_restore`
- **Found by:** the second tester of clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** A followed stream showed the data 1, 2, 4 instead of 1, 3, 4.
- **Cause:** The page dropped its rows only if the stream was shorter than they were.
- **Fix:** Each refresh reads the last known record again, and drops all rows if its time, id or content differs.
- **Test:** `a followed timeline replaces a record that a restore has removed` in console.test.ts, seen to fail without the fix.
- **Cost:** One more request for each refresh of a followed stream.
