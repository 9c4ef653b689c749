# The spare files were not renewed when space returned

- **Script:** `replicas__log_spare_is_not_renewed_after_full_disk`. **Found by** a tester of the storage fixes (a model).
- **How it showed:** A node started on a full disk, and ran normally once space returned. At the next full disk it did not start.
- **Cause:** A failed preallocation was retried only after a whole segment of writes. The spare files of `metadata` returned only with its next change.
- **Fix:** Both are retried every 5 s, also on an idle node. The log's retry waits until two segments fit, so that it leaves space for other writes.
- **Tests:** `FullDiskStartTest.idleLogRetriesAFailedPreallocation` and `usedSpareFileIsRenewedAfterTheStart`, and `MetadataCopyTest` for the timer.
- **Cost:** A few `stat` calls every 5 s. Not measured.
