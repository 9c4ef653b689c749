# A stopped member without replicas kept a restore under the old rules

- **Script:** `restore__old_backup_with_stopped_member_charges_backlog_twice`. **Found by** the tester of the restore fixes (a model).
- **How it showed:** A backup of 0.2.0 listed a drained member. After the restore and its removal, another processor version charged the backlog again.
- **Cause:** That member's stored release kept the restore at feature version 1, which stores no processor versions. The later raise stored none either.
- **Fix:** A restore raises the version without regard to stopped members that have no replicas, as a forced recovery does. A raise that follows a recovery stores the versions that are registered then.
- **What remains:** While a member runs 0.2.0, the old rules hold, so a deploy between such a restore and the raise is not noticed.
- **Test:** `RecoveryProposalsTest.memberWithoutReplicasKeepsARestoreAtItsVersionOnlyIfItRuns`, `ForgottenHistoryTest.recoveryUnderTheFirstFeatureVersionDoesNotHideALaterDeploy`.
- **Cost:** Such a member has to be upgraded before it can return.
