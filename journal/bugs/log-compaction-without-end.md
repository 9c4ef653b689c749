# The log was rewritten without end, or grew for a hung follower

- **Found by** a model that read the source.
- **Symptom:** read in the source, and shown in unit tests: entries without a snapshot that fill the retained log expire each other's copies, and a snapshot that was only offered held the log up to 32-fold.
- **Cause:** snapshots were due only by each group's own bytes and age. A hold counted offers, not reads.
- **Fix:** copying a large part of the log also requests a snapshot. Only a snapshot whose files a follower has read in the last 30 s holds the log.
- **Test:** `ReplicaStorageTest.snapshotHoldsTheLogOnlyWhileAFollowerReadsIt`, `ReplicationTest.entriesThatAreCopiedForwardGetASnapshot`.
- **Cost:** more snapshots on a small disk. Not measured.
