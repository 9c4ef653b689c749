# A rerun charged an order that was cancelled during the pause

Script: `deploys__rerun_charges_order_cancelled_during_the_pause`. Found by the tester of the deploy fixes (a model).

**How it showed.** After the manual's procedure, 10 of 10 cancelled orders were charged. It was a regression of e1b11f2.

**Cause.** The rerun and its scan of supersede keys ended where the backlog began, so the charge was sent before the cancellation had its turn.

**Fix.** The scan reads on to the end of the backlog that it starts with. Its commits apply no output, and its end moves the cursor back. It passes the types
and timers of rolled-back versions. A second request restarts the scan rather than leaving it, so that a delivery in flight cannot commit as a first run.

**Rejected.** Letting the final delivery include the backlog helps only if that fits one delivery.

**Test.** `RerunTest.withdrawsAnObligationThatTheBacklogCancels` and `keyScanPassesATypeOfARolledBackVersion`. `backlogHasOneTurnAfterAnInterruptedKeyScan`
guards the new cursor rule.

**Cost.** The backlog of such a stream is run twice, and an event that fails in it delays the rerun's obligations. One stored field. Speed not measured.
