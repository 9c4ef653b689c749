# A forced recovery needed a metadata file, and ignored the newest database

- **Found by:** an earlier review (a model)
- **How it showed:** With every survivor's `metadata` file corrupt it found no cluster. Among several survivors, a database that was ahead of every log was set aside, with its events.
- **Cause:** Only peers could replace the file, and only a sole survivor could use its database.
- **Fix:** A survivor replays its metadata log. Survivors report their positions, and the one whose intact database is ahead of all else becomes the partition's only voter.
- **Rejected or failed:** The other survivor's old replica at first stayed in place, and could hang as the target of the next move. It is now set aside.
- **Test:** `ForcedRecoveryTest.rebuildsTheMetadataIfNoSurvivorHasItsFile` and `keepsTheOneDatabaseThatIsAheadOfEveryLog`.
- **Cost:** Such a database is verified twice; not measured.
