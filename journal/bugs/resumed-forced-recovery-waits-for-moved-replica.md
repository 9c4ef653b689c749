# A resumed forced recovery waited for a replica that a repair had added

- **Script:** `recovery__resumed_forced_recovery_waits_for_moved_replica`. **Found by** the operator tester (a model).
- **How it showed:** One survivor was paused during the recovery, and a repair added a replica to a group. Another survivor restarted with the same command, and no node became ready.
- **Cause:** Moves waited only until each survivor had opened its replicas. A resumed survivor forces the present voters, and the added one was never opened for a recovery.
- **Fix:** A survivor's status says that its recovery is unfinished, and no move starts while a reachable node says so.
- **Rejected:** Forcing only the original voters, which can drop what the larger group has committed.
- **What remains:** A survivor that becomes unreachable before it sees the finish that the others have seen does not hold moves back. If it then waits, restart a finished survivor without the option, which finishes its recovery too. That was not run.
- **Adapted:** The script required the repair before the restart. It now waits as long for it, and goes on without it.
- **Test:** `MembershipPlannerTest.repairsNoGroupUntilTheForcedRecoveryIsFinished`.
- **Cost:** A field in the status. A survivor that is lost during the recovery is no longer replaced by itself: force the recovery again without it.
