# A backup that was copied over used directories continued with their later log

- **Script:** `restore__copy_over_used_directory_replays_later_moves`. **Found by** the operator tester (a model).
- **How it showed:** The restore replayed replica moves from after the backup, and waited for emptied nodes for good. Without moves, it kept later events, unless compaction had removed a segment.
- **Cause:** Each start begins a segment, which continues a stopped node's last one exactly. Only a gap marked a leftover.
- **Fix:** The salts of a run's segments derive from a seed in its marker. A copy sets aside the segments from that run's first sequence on that have another salt.
- **Rejected:** Recording the last segment at a stop misses the backup of a killed node. Release 0.2.0 keeps unknown fields when it rewrites a marker, so the seed counts only with the file id that it was written with. Otherwise a backup from after a rollback would lose its last runs.
- **Test:** `LogStoreTest.copyIgnoresTheLaterRunsOfTheDirectoryThatItOverwrote`.
- **Cost:** One marker field. A backup of 0.2.0 lacks it, so the manual says to move the old directory away.
