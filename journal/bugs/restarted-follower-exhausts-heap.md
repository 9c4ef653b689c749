# A follower exhausted its heap while it caught up

Script: `limits__restarted_follower_exhausts_heap_during_catch_up`.

- **Found by** the tester of limits (a model).
- **How it showed.** A node with the minimum heap that had missed 26 commits of 15 MB exited at its start.
- **Cause.** Each bound of each group admitted one entry of any size, and all groups caught up at once.
- **Fix.** `ReceiveBudget` counts the appends of 64 KiB and more until they are written, and drops those that do not fit. An entry that exceeds a replica's own bound is read for its replay only with a reservation of the node, which lasts until its changes are written. Neither shares the pool of commands, because two leaders would then wait for each other's followers.
- **Test.** `ReceiveLimitTest`, `SnapshotLoadTest.replicasOfOneNodeReplayOneLargeEntryAtATime`.
- **Cost.** One more wake-up for each append of 64 KiB or more. A dropped append is sent again.
