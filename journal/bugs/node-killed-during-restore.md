# A node that was killed during `--restore` was refused

- **Found by:** a model that read the source
- **How it showed:** Not seen on real processes.
- **Cause:** Each start with `--restore` draws a disk id. Until a replica had passed its check, nothing remembered the previous one, which the restore may have recorded.
- **Fix:** The marker lists its earlier disk ids.
- **Test:** `MarkerRulesTest.repeatedStartAsACopyKeepsTheDiskIdThatARestoreMayHaveRecorded`.
- **Cost:** A new marker field.
