# A restore forgets the builds that connected after its backup (open)

- **Found by:** a tester (a model), as a lead. No script.
- **How it shows:** Builds A and B of one version connect after the backup. After the restore B runs, and a rollback to A counts as a new release, which drops B's fields.
- **The order cannot be recovered.** In another execution, B was deployed before the restore and A is its successor, which removes a field. The backup and both workers' hellos are the same, and A must drop the field in one and keep it in the other.
  A hash of class files has no order, and reproducible builds have no time. Raising `version` with each release avoids it.
- **The same gap** exists for a build that ran only before feature version 2, and for one that a partition missed together with 8 later ones.
- **Left to try, not implemented:** after a restore or the upgrade, treat every first-seen build of an unchanged version as possibly older, and park where it would drop a stored field. Only a worker can tell that, so all of that
  version's deliveries would need the checks of a rollback, and ordinary deploys that remove a field would park until `version` is raised. Timers and rebuilds need their own rule.
- **Test:** `MixedCodeTest.recognizesARollbackToABuildThatARestoreHasForgotten`, expected to fail. `keepsTheOrderOfTheBuildsInABackup` passes.
