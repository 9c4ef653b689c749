# A leader whose large packets were lost kept its term

- **Found by** a model that read the consensus core; number 14 of the known bugs.
- **Symptom:** behind a proxy that stalls a connection at the first large entry, the leader kept its term and committed nothing.
- **Cause:** heartbeats have their own connection, and only they decided who leads.
- **Fix:** if a peer's bulk connection is silent for 3 s while its control connection has no gap, its heartbeats and entries are ignored for two election timeouts, so the others elect a leader. It also counts as slow for 30 s, so it gets no leaders back at once.
- **Rejected:** ending a term in which nothing commits. That also happens when the followers' disks are full, where the leader should keep serving reads.
- **Test:** `ReplicationTest.leaderWhoseLargePacketsAreLostIsReplaced`.
- **Cost:** while the fault lasts, each leader that the node is given on probation stalls for about 4 s.
