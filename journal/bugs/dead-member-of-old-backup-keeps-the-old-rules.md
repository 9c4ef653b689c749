# A dead member kept the restore of an old backup at feature version 1

- **Scripts:** `restore__dead_member_of_old_backup_revives_revoked_token` and `restore__dead_member_of_old_backup_charges_backlog_twice`. **Found by** the operator tester (a model).
- **How it showed:** A backup of 0.2.0 was taken while a dead member's replicas were being moved, and restored on this release. Until that member started, a revoked token was valid, and another processor version ran the backlog under new keys.
- **Cause:** The restore did not wait for a dead member, but did count the stored feature version of every member with replicas.
- **Fix:** It waits for every member with replicas, whatever its state, as the manual says.
- **Rejected without code:** Ignoring that member's version. Its groups wait for it anyway, and it could then return with 0.2.0 and be unable to join.
- **Test:** `RecoveryHistoryTest.restoreWaitsForADeadMemberThatStillHasReplicas`.
- **Cost:** No partition of such a restore serves until the dead member has started, if need be with an empty directory. A single copy in a running cluster waits 10 s while a dead member has replicas.
