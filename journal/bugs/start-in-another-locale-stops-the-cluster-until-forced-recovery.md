# A start in another locale made an intact log look damaged

- **Script:** `reports__start_in_another_locale_stops_the_cluster_until_forced_recovery`. **Found by** the tester of users' reports (a model).
- **Symptom:** with `LANG=fa_IR.UTF-8` every node exited, and back in the usual locale each set its segments aside.
- **Cause:** segment names were formatted with the locale's digits, and recovery ordered files by name.
- **Fix:** names use `Locale.ROOT`. A start renames each segment with a localized name to the sequence in its header, which also works if the name cannot be decoded. Other files that end in `.wal`, such as `._0000000001.wal`, are ignored. Nodes and commands format numbers in `Locale.ROOT`, which covers `append --json`, the 409 text and comments in records. Workers keep the user's locale.
- **Test:** `LogStoreTest.opensTheSameLogInEveryLocale`.
- **Cost:** a node that always had such a locale needs a locale with ASCII digits to go back to c278b74.
