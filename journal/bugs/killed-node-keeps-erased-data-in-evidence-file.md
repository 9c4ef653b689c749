# A killed node kept erased data in `evidence.tmp`

- **Source:** `leads__killed_node_keeps_erased_data_in_evidence_file`. Found by the tester of leads (a model).
- **Symptom:** after a complete erasure, the file still had the stream's name and a provider's result.
- **Cause:** an interrupted write leaves its temporary file, and an unreadable `evidence` was ignored but kept. No purge knew either.
- **Fix:** `EvidenceFile` deletes both when it opens, and the temporary file of a failed write under its own lock. The other files that `DurableFiles` replaces have no data of a stream.
- **Test:** `EvidenceFileTest.deletesAnInterruptedWriteAndACorruptFile`.
- **Cost:** one `unlink` for each delayed write.
