# A plain SSE client skips records after a restore

- **Found by:** the client tester (a model), with [the Java client's case](tail-skips-records-after-restore.md)
- **How it shows:** A stream grows back before the client reconnects with `Last-Event-ID`. It gets 200, and never sees the new records up to that offset.
- **Cause:** The id was only the offset, which a restore gives to another record.
- **The attempt that was undone:** In [tail-ids.patch](../experiments/tail-ids.patch), only a record from after a recovery has the id `OFFSET@MILLISECONDS`. Programs that parse the id would
  have worked until their first restore, and failed then. It also inferred from a record's marks whether it followed a recovery.
- **Why no compatible fix exists:** A client that read offset 7 before the restore, and one that read the new offset 7 after it, send the same request, and need 409 and 200.
- **Rejected without code:** A query parameter for longer ids protects only a client that is changed. Leading zeros that count the recoveries are the same for two restores of one backup.
- **Fix:** Every id is `OFFSET-HASH`, with 64 bits of a SHA-256 of the record's commit time, source and id. A bare offset gets 409 after the first recovery. Ids change at feature version 3,
  because a node of 0.3.0 answers 400 to the new form, which ends an `EventSource` for good. The Java client no longer reads its last record again.
- **The id before the first record** is a response header. A data-less `id:` line would serve `EventSource` too, but would confuse readers that take each `id:` line for a record.
  Its first name, `Surety-Last-Event-ID`, failed a test that searches the raw response for `id: 0`.
- **Old clients:** The Java client of 0.3.0 never parses the id, and resumes with a bare offset. Its `surety tail` got all 7 records through a rolling upgrade and a rolling restart.
- **Tests:** `RecoveryHistoryTest.plainEventStreamGetsAConflictIfTheStreamHasGrownBack` and `tailIdResumesOnlyAfterTheRecordThatItIdentifies`.
