# Nodes of an earlier recovery kept serving beside a later one

- **Found by:** the replication tester (a model), by reading.
- **How it showed:** In a test with real nodes in one JVM, `c` was recovered alone, and then `a` and `b` without it. All three ran on as two clusters with one id.
- **Cause:** A node exited only if most of its own metadata voters had the other history. Each side can hold most of its own.
- **Fix:** A recovery records the cluster's time. When diverged histories meet, the nodes of the earlier one exit and keep their data. The exception is a later history whose own voters mostly have the earlier one, so that a stray directory does not stop a healthy cluster.
- **Rejected:** Ending both sides, which [one stray directory](second-restore-reuses-recovery-count.md) would trigger. Comparing recovery counts, which two restores of one backup share.
- **Test:** `RecoveryHistoryTest.refusesTheNodesOfAnEarlierRecoveryAlthoughTheyAreItsOnlyVoters`, `RecoveryProposalsTest.laterOfTwoDivergedHistoriesPrevailsUnlessItsVotersHaveTheOther`.
- **Cost:** One metadata field. Sides that cannot reach each other still both serve. If the clocks erred by more than the time between the recoveries, the wrong side exits.
