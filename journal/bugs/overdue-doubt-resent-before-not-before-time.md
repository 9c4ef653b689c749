# An overdue doubt was sent before its not-before time

- **Found by** the simulation of a submission that was not released.
- **How it showed.** After a restore, for an obligation whose deadline precedes that time.
- **Cause.** R6 ignored the not-before time.
- **Fix.** The leader waits for it.
- **Test.** `DoubtProgressTest.resendsNoOverdueDoubtBeforeItsNotBeforeTime`.
- **Cost.** None.
