# An idle group made producers repeat expired ids

- **Script.** `histories__idle_group_makes_producers_repeat_expired_ids`
- **Found by** the tester of these fixes (a model).
- **How it showed.** The idle metadata group's `RESTORED UNTIL` was so old that a repeated append charged twice.
- **Cause.** That group had no later entry.
- **Fix.** [The entry every 10 s](reboot-of-busy-cluster-blocks-operator-changes.md) had already fixed it.
- **Test.** `ArchiveRestoreTest.archivesEntriesOfAnIdleMetadataGroup`
- **Cost.** None.
