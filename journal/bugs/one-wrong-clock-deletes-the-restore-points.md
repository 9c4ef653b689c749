# One wrong clock deleted the restore points

- **Script.** `zones__one_wrong_clock_deletes_the_restore_points`
- **Found by** the zones tester (a model).
- **How it showed.** With one node down, a clock that was 30 days ahead deleted the history within the retention.
- **Cause.** The deletion used the bound that was nearest to the leader's own clock.
- **Fix.** It uses the earliest bound of a confirmed clock. A base whose date is far in the future no longer delays the next one.
- **Test.** `ArchiveClockTest`
- **Cost.** None.
