# A repeated restore forgot that history was lost

- **Script.** `archive__repeated_restore_forgets_that_history_was_lost`
- **Found by** the archive's tester (a model).
- **How it showed.** After an unconfirmed `--restore-until`, the next restore accepted `--archive-complete`, and ten charges happened twice.
- **Cause.** The search for a loss stopped at the history that the archived metadata knew.
- **Fix.** A restore inherits the loss of an unconfirmed one, from the archived metadata or from any partition's newer configuration. It also sees a mark of a disable that reached the store after that restore.
- **Test.** `ArchiveRestoreTest.inheritsTheLossOfAnEarlierRestoreUntilItIsConfirmed`
- **Cost.** None.
