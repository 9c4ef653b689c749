# A tail skipped records after a restore

- **Script:** `clients__tail_skips_records_after_restore`, `clients__list_records_never_ends_after_restore`
- **Found by:** the client tester (a model)
- **How it showed:** A stream that had grown back gave no 409, and three acknowledged events were never delivered. `listRecords` asked for an empty page without end.
- **Cause:** An offset does not identify a record.
- **Fix:** After a reconnection or a page, the client reads its last record again and compares its id and commit time. The CLI uses the client. A node ends its open tails when it learns of a recovery.
- **Rejected or failed:** The record's `recovery_count` is that of its origin, and two restores can share it. Another format of the SSE id would break clients that use it as the offset.
- **Test:** `RecoveryHistoryTest.readersGetAConflictIfTheStreamHasGrownBack`.
- **Cost:** One more request for each reconnection and page; not measured. A plain SSE client sends only an offset, so it has to make the comparison itself.
- **Still open:** `RecoveryHistoryTest.plainEventStreamGetsAConflictIfTheStreamHasGrownBack` is expected to fail. Ids that name the recovery only after one do not help: the client's id from before it is a bare offset,
  and the Java client of c278b74 sends a bare offset at every reconnection, with no header that tells it apart. Refusing one refuses the other for good.
