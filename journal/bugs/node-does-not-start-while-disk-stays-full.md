# A node does not start while its disk stays full (open)

- **Script:** `replicas__node_does_not_start_while_disk_stays_full`. **Found by** a model that tested full disks; number 22 of the known bugs.
- **Symptom:** a program that keeps filling the disk also takes the released reserve. A running node still answers reads, but a restarted one waits for space. Nothing is lost.
- **Cause:** a start creates files: the process record, the marker, a log segment, and a manifest for each database.
- **No fix is possible for writes:** the file system gives released blocks to whoever asks first, and an append-only store needs space without bound.
- **State:** an earlier note took that for a proof about the start too, but a start that serves reads is possible. It needs preallocated files for the disk check and the election, and databases that open
  read-only and replay their log in memory. That is a second way to start, through the code that keeps old disks out, and it was not attempted.
- **Remedy:** a quota, or a volume of its own.

A related lead said that SIGTERM blocks on a full disk. It does for at most 25 s, since a pending write can be neither finished nor taken back. The node then exits with 1, which is as safe as SIGKILL.
