# A rebuilt node kept the damaged log record

- **Script:** `replication__rebuilt_node_keeps_damaged_log_record`. **Found by** the replication tester (a model).
- **Symptom:** after a rebuild the node was ready, but its next start cut the log at the same record. With a second bad disk, that needed a forced recovery.
- **Cause:** a rebuild only appended a DELETE record, and nothing read retained segments.
- **Fix:** a failed read marks its segment. The compactor then starts a new segment if needed, releases or copies all entries up to the marked one, and deletes it. A replica with an unreadable entry gets 30 s to cover it with a snapshot before it fails. The node is not ready meanwhile. One segment is verified every 10 s.
- **Test:** `DiskTrustTest.leaderThatReadsCorruptEntryFailsInsteadOfSendingIt` now also restarts the log; `LogStoreTest.verificationFindsADamagedOrMissingSegment`.
- **Cost:** up to 16 MiB read every 10 s. After damage, a lagging follower may need a snapshot.
