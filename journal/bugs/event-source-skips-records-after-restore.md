# A plain SSE client skipped records after a restore

- **Found by:** the client tester (a model), with [the Java client's case](tail-skips-records-after-restore.md)
- **How it showed:** A stream grew back before the client reconnected with `Last-Event-ID`. It got 200, and never saw the new records up to that offset.
- **Cause:** The id was only the offset, which a restore gives to another record.
- **Fix:** A record that was written after a recovery has the id `OFFSET@MILLISECONDS`, and a resumption compares it with the stored record (`TailIds`). A plain offset names a record from before every recovery, and gets 409 if the record there is a later one.
- **Rejected:** Such ids in every cluster would break programs that parse the id, also where nothing was ever restored. The recovery count does not name a history: two restores of one backup share it.
- **Test:** `RecoveryHistoryTest.plainEventStreamGetsAConflictIfTheStreamHasGrownBack`, which was expected to fail, and `TailIdsTest`.
- **Cost:** After a recovery, a resumption reads one record. A program that sends a later record's plain offset, as the Java client of 0.2.0 does, gets 409: its request equals that of a client from the forgotten history. A recovery by 0.2.0 changes no id, so such clients survive the upgrade. Speed not measured.
- **Adapted:** `history_load.py` sends the id back unchanged, and with `--restore` compares the part before `@` with the offset. The Java client resumes with `from`, since it compares its last record anyway.
