# A new leader made no call while it searched the archive

- **Found by** reading, for the slow resume after a zone's loss in `zone-loss` (a model). It has no script.
- **Symptom:** with an archive, effects resumed 1.9 s after a node was killed, and appends after 0.1 s. Every transfer of leadership paid the same.
- **Cause:** the check of a new leader's log listed the runs twice, read each run's last object four times, and found the last batch by a binary search of whole objects.
- **Fix:** one pass reads the cut, the last batch, whose position the last object's summary has, and the newest base. The comparison is unchanged, and falls back to the search.
- **Test:** `ArchiveTest.readsTheEndOfAGroupWithoutSearchingItsRun` counts the reads. [The measurement](../saturated-or-sick.md#after-a-zone-falls-silent) is of real processes.
- **Cost:** none.
