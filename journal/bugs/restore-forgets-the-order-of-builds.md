# A restore forgets the builds that connected after its backup (open)

- **Found by:** a tester (a model), as a lead. No script.
- **How it shows:** Builds A and B of one version connect after the backup. After the restore B runs, and a rollback to A counts as a new release, which drops B's fields.
- **No fix is possible.** In another execution, B was deployed before the restore and A is its successor, which removes a field. The backup and both workers' hellos are the same, and A must drop the field in one and keep it in the other.
  A hash of class files has no order, and reproducible builds have no time. Raising `version` with each release avoids it.
- **Test:** `MixedCodeTest.recognizesARollbackToABuildThatARestoreHasForgotten`, expected to fail. `keepsTheOrderOfTheBuildsInABackup` passes.
