# Fenced nodes acknowledged appends at each restart

- **Script.** `archive__fenced_nodes_acknowledge_appends_at_each_restart`
- **Found by** the archive's tester (a model).
- **How it showed.** Three restarts of a fenced cluster lost 115 of 473 acknowledged events.
- **Cause.** A node stored no verdict, and took appends before it had asked the store.
- **Fix.** A node writes the file `obsolete` when its whole history is fenced, or its log is found old, and then starts only with `--restore` or `--force-recovery`. A restore marks its fence as such. After a start, appends wait until the node has joined the history and an unproved start is checked.
- **Not done, or wrong at first.** At first the timeout also ended the wait of a node that had seen its fence and was exiting. A cluster that never reaches the store after its fence cannot know of it, and still takes appends.
- **Test.** `ArchiveRestoreTest`: `fencesAnOldClusterThatKeepsRunningAndRefusesItsRestart`, `acknowledgesNoAppendBeforeItLearnsOfAFence`, `exitsOnAnImageFromBeforeADisableUntilItIsStartedAsARestore`, and `startsAgainAfterALaterProcessOfTheNodeHasFencedIt` for the opposite
- **Cost.** After a start, appends wait for up to 10 s, or 3 s once the store has failed. One new file, and one field in a fence.
