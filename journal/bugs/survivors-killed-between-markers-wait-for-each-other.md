# Survivors that were killed between their markers waited for each other

- **Found by:** the replication tester (a model), who saw it twice.
- **How it showed:** One survivor had recorded the end of a forced recovery, and refused the option. The other had not, required the option, and waited for the first to start with it.
- **Cause:** A resumed recovery needed every survivor to be recovering still.
- **Fix:** A status names its node's disk. A disk of the recovery that runs without the option has seen every survivor's replicas pass their check, so the other survivor records the end too, and starts as usual.
- **Rejected:** A third marker state only moves the gap to the last write.
- **Test:** `ForcedRecoveryTest.finishesTheRecoveryIfBothSurvivorsWereKilledBetweenTheirMarkers`.
- **Cost:** One status field.
