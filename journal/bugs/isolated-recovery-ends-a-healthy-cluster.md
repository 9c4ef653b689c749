# A stray recovered node ended a healthy cluster, whose error advised emptying it

- **Found by** a tester (a model), from reading. Reproduced with nodes in one JVM.
- **How it showed:** One node was force-recovered by itself, against the manual. When it met the other two, they exited, and their error said to start with an empty directory. Following that drops every event that only they had.
- **Cause:** The error assumed that the recovery was the operator's wish.
- **Fix:** It now says that each history can have acknowledged events, and gives the steps for keeping either. The manual has them too.
- **Why the nodes still exit:** In another run the majority was cut off, and the operator recovered the third node on purpose and resumed its providers. Disks and messages are the same, and there the majority must stop, or both send the same work.
  For the same reason a stray node ends a forced recovery before its commit. That loses nothing: stop the stray node and repeat the command.
- **Test:** `PendingRestoreTest.refusalByAnIsolatedRecoveryExplainsHowToKeepTheMajority`, which follows the steps and checks every event, and `forcedRecoveryThatAStrayNodeHasEndedSucceedsWithoutIt`.
- **Cost:** None.
