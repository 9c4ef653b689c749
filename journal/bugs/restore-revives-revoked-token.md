# A restore made a revoked token valid again

- **Found by:** an earlier review (a model). 0.2.0 had it too.
- **How it showed:** A token that was revoked after the backup could append after the restore.
- **Cause:** The backup has no trace of the revocation, and nodes trusted its list of tokens.
- **Fix:** The metadata leader marks every token as `unconfirmed` in the state that a restore or forced recovery commits. Such a token gets 503 until `surety tokens confirm`. A 401 would end a starting worker, and fail a client's queued appends.
  Restored nodes confirm each other's metadata leases before the restore is recorded, so a process also refuses scoped tokens until it has seen a partition's leader with its own recovery count.
- **Rejected:** Comparing a recovery count in each token with the cluster's. The upgrade would refuse every token of a cluster that 0.2.0 had once restored.
- **Limits:** A recovery that stays at feature version 1, because a node of 0.2.0 takes part, marks nothing: that node would accept the token, and cannot apply a confirmation.
  Until the restore is recorded, the three routes for monitoring and routing use the backup's tokens, as on a node that is cut off.
- **Test:** `RecoveryHistoryTest.refusesATokenThatWasRevokedAfterTheBackup`, `refusesATokenWhileTheRestoreWaitsForANode` and `refusesATokenAfterAForcedRecoveryUntilItIsConfirmed`, and two cases of `RecoveryProposalsTest`.
  Three real nodes were also restored, from a backup of this release and from one of 0.2.0. The revoked token got 503 for each of 1,376 and 1,305 answered requests, from the nodes' start on.
  A worker with a scoped token kept retrying, and processed an event after its confirmation.
- **Cost:** One more step in each restore and forced recovery, before which workers, clients and monitoring with scoped tokens get 503. After a restart of the whole cluster, they get it until the first partition has a leader. A replicated field and a command, from feature version 2.
