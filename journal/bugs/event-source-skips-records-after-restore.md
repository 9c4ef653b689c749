# A plain SSE client skips records after a restore (open)

- **Found by:** the client tester (a model), with [the Java client's case](tail-skips-records-after-restore.md)
- **How it shows:** A stream grows back before the client reconnects with `Last-Event-ID`. It gets 200, and never sees the new records up to that offset.
- **Cause:** The id is only the offset, which a restore gives to another record.
- **The attempt that was undone:** In [tail-ids.patch](../experiments/tail-ids.patch), a record from after a recovery has the id `OFFSET@MILLISECONDS`, and a plain offset for such a record gets 409. The test passed.
  But after any restore, each program that follows the manual of 0.2.0 then fails for good: one that parses the id as the offset, and one that resumes by an offset, as that release's Java client does. `history_load.py --restore` was one of them.
- **Why no compatible fix exists:** A client that read offset 7 before the restore, and one that read the new offset 7 after it, send the same request, and need 409 and 200. Only another id can tell them apart, and the manual promises the offset.
  A second, data-less message with a longer id would keep plain offsets valid, but it would have to be sent in every cluster from the start, and breaks readers that expect one offset in each `id` line.
- **Rejected without code:** A second reader (a model) proposed two more forms. A query parameter for the longer ids protects only a client that is changed, and such a client can already compare its last record.
  Leading zeros that count the recoveries would have to be in every id of every cluster: `010` is no JSON number, and is 8 to a shell. Two restores of one backup would also have the same count.
- **Test:** `RecoveryHistoryTest.plainEventStreamGetsAConflictIfTheStreamHasGrownBack`, expected to fail.
