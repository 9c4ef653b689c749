# A restored node exited after the archive's URL changed

- **Script.** `outside__restored_node_exits_after_the_archive_url_changes`
- **Found by** the outside tester (a model).
- **How it showed.** It refused `--restore-from` with the cluster's new URL, which the Helm chart passes.
- **Cause.** The option had to equal that of the restore for ever.
- **Fix.** The URL of the restored cluster's current archive is accepted too.
- **Test.** `ArchiveRestoreTest.restartsWithTheUrlOfItsNewArchive`
- **Cost.** None.
