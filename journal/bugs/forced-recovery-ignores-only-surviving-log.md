# A forced recovery ignored the only surviving log

- **Script:** `recovery__forced_recovery_ignores_only_surviving_log`
- **Found by:** the recovery tester (a model)
- **How it showed:** Two partitions started empty, and a survivor's logs of them were deleted.
- **Cause:** The voters came from the newest placement alone.
- **Fix:** Survivors report what they store. Unless most of a partition's replicas survive, a replaced one becomes a voter too. A partition without any data is logged.
- **Rejected or failed:** The first version made every such survivor a voter, but the controller never repairs a group of four.
- **Test:** `RecoveryHistoryTest.forcedRecoveryContinuesWithTheLogOfAReplacedNode`, `RecoveryProposalsTest`.
- **Cost:** New status fields. Of more than three surviving logs only three are compared, the placed ones first.
