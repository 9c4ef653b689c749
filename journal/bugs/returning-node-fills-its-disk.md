# A returning node fills its disk with partial snapshots

**It is open**, and no fix was attempted. [Its note](../trials-of-0-5-0/open/replicas__returning_node_fills_its_disk_and_never_catches_up.md) has the cause and a proposed fix.

- **Script.** `replicas__returning_node_fills_its_disk_and_never_catches_up`, which lies beside the note. It failed in two runs on a busy machine, and passed in three on a quieter one, so `bin/test` does not run it.
- **Test.** `SnapshotDownloadTest.startsOnlyOneOfTwoDownloadsThatDoNotFitTogether` shows the cause, and is expected to fail.
