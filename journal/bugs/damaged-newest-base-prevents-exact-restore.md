# A damaged newest base prevented an exact restore

- **Script.** `archive__damaged_newest_base_prevents_exact_restore`
- **Found by** the archive's tester (a model).
- **How it showed.** One changed bit stopped the restore, although the previous base and the log were intact.
- **Cause.** A restore tried only the newest base of each group.
- **Fix.** It falls back to earlier bases, and the restored metadata has that choice for every node. `archive verify` still reports the damage.
- **Not done, or wrong at first.** A damaged manifest still stops the restore.
- **Test.** `ArchiveTest.restoresFromAnEarlierBaseIfAChunkOfTheNewestIsDamaged`
- **Cost.** With damage, the bases are read three times. One field.
