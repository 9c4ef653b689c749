# A bulk action stopped when its reader exited

- **Script:** `undo__bulk_action_stops_and_exits_0_when_piped_to_head`
- **Found by:** the tester of the operator's actions (a model)
- **How it showed:** 24 of 100 events were run again, with status 0.
- **Cause:** The failed write threw from inside the loop over the pages.
- **Fix:** A command that changes something drops the rest of its output, finishes, and exits with 1 and a message that says so.
- **Test:** `CommandFailureTest.finishesABulkActionWhoseReaderHasExited`.
- **Cost:** None known.
