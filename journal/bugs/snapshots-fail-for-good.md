# Snapshots failed for good after a missing file or a full disk

- **Found by** a model that read the source.
- **Symptom:** in unit tests, every later snapshot failed once a file of the previous one was gone, and a checkpoint that was repeated after ENOSPC failed on its own leftovers.
- **Cause:** `finishSave` compared each file with its predecessor without checking that this exists. `publishCheckpoint` did not expect files in its target.
- **Fix:** both are handled.
- **Test:** `ReplicaStorageTest.savesASnapshotAfterAFileOfThePreviousOneWasDeleted`, `DataDirectoryTest.publishesACheckpointOverTheFilesOfAFailedAttempt`.
- **Cost:** none.
