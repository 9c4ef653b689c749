# A directory archive was readable by every user

- **Script.** `reports__archive_directory_is_readable_by_every_user`
- **Found by** the tester of the reports (a model).
- **How it showed.** With the umask 022, its files had mode 0644 and its directories 0755.
- **Cause.** `DirectoryStore` used the default permissions.
- **Fix.** Files are created without access for others, and the first write of a process removes that access from the root, which covers older files. The systemd unit has `UMask=0027`.
- **Test.** `DirectoryStoreTest.deniesOtherUsersItsRootAndItsFiles`
- **Cost.** Nodes with different user ids need a common group.
