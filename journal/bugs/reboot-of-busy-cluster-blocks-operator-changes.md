# A busy cluster's reboot blocked the operator's changes

- **Script.** `archive__reboot_of_busy_cluster_blocks_operator_changes`
- **Found by** the archive's tester (a model).
- **How it showed.** After 2 GiB of log without a change of the metadata, a reboot never passed the check for images.
- **Cause.** The shared log had expired the metadata group's last entries, so none could be compared with the archive.
- **Fix.** With an archive, the metadata leader commits an entry that changes nothing every 10 s.
- **Not done, or wrong at first.** A leader that was installed from a snapshot in the last 10 s before the reboot still has no entry to compare.
- **Test.** `ArchiveRestoreTest.archivesEntriesOfAnIdleMetadataGroup`
- **Cost.** One small entry every 10 s.
