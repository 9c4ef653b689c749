# A copy over a used directory started from that directory's snapshot

- **Found by** a model that read the source.
- **Symptom:** in a unit test, a copy with ten entries opened at a leftover snapshot of index 500, and dropped its own log. Two such nodes can hold different histories.
- **Cause:** `SnapshotStore` took the highest index.
- **Fix:** until a copy has passed its check, snapshots that its log does not continue are set aside. One is kept if the log needs a snapshot and continues none, as in a copy of a running node. Files that a manifest does not list are deleted.
- **Test:** `ReplicaStorageTest.copyIgnoresTheSnapshotOfTheDirectoryThatItOverwrote`.
- **Cost:** none.
