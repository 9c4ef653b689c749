# After a failed sync, a restart relied on the page cache

- **Found by** the replication audit (a model); number 29 of the known bugs.
- **Symptom:** not reproduced, since that needs a failing block device. Linux marks the pages of a failed sync as clean. A restart without a reboot reads the batch, syncs nothing, and can acknowledge it.
- **Cause:** recovery only synced the last segment.
- **Fix:** recovery writes the verified bytes of the last batch again, and then syncs. Only that batch can be affected, because the log takes no write after a failure. A downloaded snapshot file is deleted after a failed write or sync.
- **Test:** `LogStoreTest.recoveryWritesTheLastBatchAgain` shows the write, not the kernel's behaviour.
- **Cost:** one more batch is written at each start.
