# A restore forgets the builds that connected after its backup

- **Found by:** a tester (a model), as a lead. No script.
- **How it shows:** Builds A and B of one version connect after the backup. After the restore B runs, and a rollback to A counts as a new release, which drops B's fields.
- **The order cannot be recovered.** In another execution, B was deployed before the restore and A is its successor, which removes a field. The backup and both workers' hellos are the same, and A must drop the field in one and keep it in the other.
  A hash of class files has no order, and reproducible builds have no time. Raising `version` with each release avoids it.
- **The same gap** exists for a build that ran only before feature version 2, and for one that a partition missed together with 8 later ones.
- **Attempt, undone** ([patch](../experiments/unordered-builds.patch)): two builds of one version that a partition first sees after a recovery each count as possibly older than the other. Both keep unknown state fields,
  both get the other's timers with the checks of a rollback, and a rebuild by one parks the other. It covered restores only, and neither the upgrade nor 8 missed builds.
- **What passed:** the test below, three new ones in `MixedCodeTest`, the `Forgotten*Test` classes of `core`, `RerunTest`, the kit's `Rollback*Test` and `RerunSimulationTest`.
- **What broke:** `SimulationTest`, with "needless park" at seed 387, which was not analyzed further. Its checker knows the order of builds. And the patch's `successiveBuildsOfALaterVersionNeedNoDecision`, which passes without a restore:
  an hour after one, under a higher version, a rerun by one build parks the stream for its plain successor, although nothing was rolled back.
- **Why it was undone:** The doubt never ends, because the forgotten history may have run any version. A build is a hash of all class files of a worker, so releasing one processor gives each other processor in that jar a new build of its version.
  Programs that raise `version` with each release, which the bug spares, would therefore get such parks for ever after any restore or forced recovery. By the code, their reruns would also refuse every timer of an earlier build as `newer_timer`.
- **Second attempt, undone** ([patch](../experiments/keep-fields-after-a-recovery.patch)): after a recovery, every build keeps the unknown state fields of every other build of its version. It changed no replicated rule, timer or rebuild,
  and a higher `version` ended each wait. The test below passed, and in the test kit the forgotten build kept the fee's flag.
- **What that broke,** with the kit's `recovery_count` at 1: a field can be kept only in an object that is updated. If the object may have been replaced, keeping and dropping are both guesses, so the event fails.
  That parked an ordinary deploy which removes a field, and also unchanged code in a new jar which writes one key with two classes. `newBuildRemovesAStateField` and `rollbackDropsAFieldThatAnEarlierBuildHasRemoved` failed too.
  All of it would last for the life of the cluster. Dropping the field instead of failing would lose it whenever a text changes, as now.
- **Rejected without building it:** ending the doubt by a command. The command has to mean that no forgotten build will return. `providers resume` and the confirmation of tokens are needed within minutes of a restore, so they
  would cover only a rollback in those minutes. A new command would leave the parks above as the default until somebody runs it, and the bug afterwards.
- **What an operator can do:** give the order again, by [connecting the builds oldest first](../../docs/guides/recovery.md#backup-and-restore) while the processor is paused. That is no fix.
- **Test:** `MixedCodeTest.recognizesARollbackToABuildThatARestoreHasForgotten`, expected to fail. `keepsTheOrderOfTheBuildsInABackup` and `ordersForgottenBuildsThatConnectWhileTheProcessorIsPaused` pass.
- **Closed in 0.4.0:** [Builds no longer have an order](../deploys-without-an-order-of-builds.md). `TimerOwnershipTest.protectsTimersAndFieldsOfABuildWhoseOrderThePartitionCannotKnow` passes.
