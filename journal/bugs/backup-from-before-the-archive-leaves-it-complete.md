# A backup from before the archive left it complete

- **Script.** `leads__backup_from_before_the_archive_leaves_it_complete`
- **Found by** the tester of the leads (a model).
- **How it showed.** After such a backup was restored, a later restore from the archive counted as complete, and charged twice.
- **Cause.** The restored cluster does not know the URL, the procedure did not mention it, and `archive enable` refused that URL.
- **Fix.** The procedure enables the archive again before providers resume, which is now accepted after a recovery that is later than the history. The node logs that step, and the disaster procedure names the case.
- **Not done, or wrong at first.** Nothing in the cluster or the archive records this case, so it depends on that step.
- **Test.** `ArchiveRestoreTest.enablesTheArchiveAgainAfterTheRestoreOfAnEarlierBackup`. The script was adapted: it takes the new step if the manual has it, so it is unchanged for 0.4.0.
- **Cost.** One more step for an operator.
