# A partition that missed a deploy and its rollback passed over the newer types

- **Script:** `deploys__partition_without_quorum_misses_rolled_back_types`
- **Found by:** the tester of the deploy fixes (a model). A regression of cee4c3c.
- **How it showed:** 10 of 32 streams passed over an event that only the rolled-back version declared, and never got its refund.
- **Cause:** A partition derived rollbacks from consecutive configurations in its own log. After its outage, it committed only the latest one.
- **Fix:** The cluster's configuration lists the rolled-back definitions, and each partition adds them to its own.
- **Test:** `RerunTest.parksAtATypeOfARollbackThatThePartitionHasMissed`.
- **Cost:** One field of the configuration, from feature version 2.
