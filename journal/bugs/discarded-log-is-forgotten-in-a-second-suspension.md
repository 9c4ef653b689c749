# A discarded log was forgotten in a second suspension

- **Found by** the consensus simulation, once [its exemptions were strict](consensus-simulation-excused-too-much.md): seeds 5830 and 9325, among others. Never released.
- **Symptom:** two running replicas discarded their logs, and the group asked for a forced recovery, although the third had every entry. Nothing was lost.
- **Cause:** a process remembers where a discarded log ended. `DiskCheck.findVoteFloor` returned no such bound for a replica that was suspended again during its check, as on a full disk, or whose log was empty.
- **Fix:** a replica in its check has neither voted nor acknowledged, so it passes the earlier bound on. An empty log is a bound too, except in a forced recovery.
- **Tests:** `DiskTrustTest.discardedLogsThatAreSuspendedAgainDuringTheirCheckAreRebuilt` and `ConsensusSimulationTest.recoversFromDiscardingTwoEmptyLogs`.
- **Cost:** none.
