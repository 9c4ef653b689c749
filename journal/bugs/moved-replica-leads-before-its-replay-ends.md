# A moved replica became the leader before it had applied its log

- **Source:** the benchmark `growth`, run by a model.
- **Symptom:** while three nodes grew to six, the append p99 was 2.4 to 17.4 s.
- **Cause:** a move ended once the new replica had stored the log. Within seconds all replicas of a partition were new, and one of them led while it still applied the entries.
- **Fix:** a move between running nodes ends only once the replica has applied its log. The p99 was then [142 and 200 ms](../stable-under-load.md#moves-and-repairs).
- **Test:** `ZoneTest.movesNoFurtherReplicaToANewNodeWhileItReplaysEntries`.
- **Cost:** growth and drains take longer: 14 and 16 s instead of 12 in that benchmark.
