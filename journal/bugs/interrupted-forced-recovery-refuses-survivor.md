# An interrupted forced recovery refused the other survivor

- **Script:** `recovery__interrupted_forced_recovery_refuses_survivor`
- **Found by:** the recovery tester (a model)
- **How it showed:** The survivor with the newest log was told to empty its directory.
- **Cause:** The restarted survivor began a second recovery from the count of the first. The marker also said "finished" before the logs were compared.
- **Fix:** The starting count is stored beside the marker, so the same recovery is resumed. It is finished only when every survivor's replicas have passed their check. A node adopts any recovery that names its disk.
- **Test:** `ForcedRecoveryTest.resumesTheRecoveryOfASurvivorThatWasKilledAfterItsCommit`, `AdoptionCheckTest`.
- **Cost:** A new file, `recovery-count`.
