# Every local user could read a data directory

- **Found by** a model that read the source.
- **Symptom:** with the usual umask, the directory and its events were world-readable.
- **Cause:** it was created with default permissions.
- **Fix:** each start removes the permissions of other users from the directory itself. The group keeps its own, which volumes and backups rely on.
- **Test:** `DataDirectoryTest.deniesAccessToOtherUsers`.
- **Cost:** a backup job outside the directory's owner and group loses access.
