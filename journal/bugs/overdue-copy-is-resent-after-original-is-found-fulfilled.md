# An overdue copy was resent after its original was found fulfilled

- **Script:** `core__overdue_copy_is_resent_after_original_is_found_fulfilled`
- **Found by:** the tester of [the first fix](copy-is-resent-after-original-is-found-fulfilled.md) (a model).
- **How it showed:** Two charges.
- **Cause:** The first withdrawal wins, and R6 resends a doubt whose cause is its deadline.
- **Fix:** The finding replaces that cause, as an `invalid` reply does.
- **Test:** `LaterFindingTest.overdueCopyIsNotSentAgainAfterItsOriginalIsFoundFulfilled`
- **Cost:** The same as for the first fix.
