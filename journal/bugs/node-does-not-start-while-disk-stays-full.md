# A node did not start while its disk stayed full

- **Script:** `replicas__node_does_not_start_while_disk_stays_full`. **Found by** a model that tested full disks; number 22 of the known bugs.
- **Symptom:** a program that keeps filling the disk also takes the released reserve. A running node still answered reads, but a restarted one waited for space. Nothing was lost.
- **Cause:** a start creates files: the process record, the marker, a log segment, the copy of the metadata, and a manifest for each database.
- **Fix:** the start keeps its steps, including the disk check and the election. Only after ENOSPC does a step take another way:

  | File | Without space |
  |---|---|
  | `process` | Is written in the background. An old record only lacks a proof |
  | `marker`, `metadata` | A preallocated spare file is overwritten and renamed. No marker has had its inode, and one that shares it with a hard-link copy is not used |
  | Log segment | The last run's preallocated segment is used. Whatever it contains has another salt |
  | Database | Opens read-only, and the replayed entries stay in the write buffers. As after a failed flush, the store is reopened once there is space |

- **Failed attempt:** without spare files for `metadata`, the script still failed, because a single node commits its start before it opens its partitions.
- **Limits:** the spare files serve one start, so a second one waits for space. So does a start on a copy-on-write file system, with a database in the middle of a spill, or with more to replay than three write buffers.
  No fix is possible for writes: the file system gives released blocks to whoever asks first. A quota or a volume of its own avoids all of this.
- **Tests:** the script, which `bin/test` runs, `FullDiskStartTest` and `ProcessHistoryTest.startsOnAFullDiskAndRecordsItsStopOnceThereIsSpace`.
  With four partitions, one node and three nodes each returned every event on the full disk, after space returned, and after another SIGKILL, without a recovery (one run each).
- **Cost:** five spare files, of which four have the size of the metadata. Not measured.

A related lead said that SIGTERM blocks on a full disk. It does for at most 25 s, since a pending write can be neither finished nor taken back. The node then exits with 1, which is as safe as SIGKILL.
