# A follower with a full disk exited in a snapshot download

- **Script:** `replication__full_follower_exits_in_snapshot_download`. **Found by** the replication tester (a model).
- **Symptom:** "The replica of partition-0 cannot continue cause=No space left on device".
- **Cause:** the download treated ENOSPC like any other disk error.
- **Fix:** it is a failed transfer, which is repeated after 5 s. A download starts only if it leaves 64 MiB, or a sixteenth of the disk, free. Installing a snapshot and setting a damaged segment aside wait for space.
- **Test:** `ReplicationTest.followerWithAFullDiskRepeatsItsDownload`.
- **Cost:** up to 5 s more after space returns.
