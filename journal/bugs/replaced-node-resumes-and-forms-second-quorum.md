# A replaced node's old process formed a second quorum

- **Script:** `replication__replaced_node_resumes_and_forms_second_quorum`. **Found by** the replication tester (a model).
- **Symptom:** node-1 hung and was replaced as the manual says. Its old process resumed, and elected a leader with a lagging node-3. Five acknowledged events vanished.
- **Cause:** a peer was known by its node id alone, and the disk check ran only at a start.
- **Fix:** the handshake carries a random run id. `RunFence` orders the runs of a node id by a generation that each run takes during its disk check, above
  whatever its peers hold. Peers store the newest run, drop the messages of any other, send it no vote or acknowledgement, and don't let it replace a token. It exits when it learns that.
  Requests and reports carry all known runs, so an emptied peer learns them again, and a new replica holds them before it becomes a voter.
- **Rejected designs:** a list of refused run ids fails when the peer never saw the old run. Obeying every higher generation lets a disk from before a restore
  end healthy nodes, so another node's claim counts only with the same cluster id and a recovery count that is at least as high.
- **Limit:** seed 3910 of the first long run replaced both voters of a two-voter group, and let the second new disk reach only the first one's old process. Every message that it gets is then
  the same as in a history without the first replacement, so no protocol can do better. guarantees.md states the assumption, and the simulation ends old processes in that case.
  A process of c278b74 has no run id, and is refused only from feature version 2 on, so that a node can go back to that release.
- **Tests:** the consensus simulation now replaces machines whose process resumes with a random set of peers. `ConsensusScenarioTest.replacedProcessThatResumesFormsNoSecondQuorum` and
  `replacedProcessIsRefusedByAPeerThatHasSinceLostItsDisk`; the mutant `ACCEPTS_A_REPLACED_RUN`.
- **Cost:** new optional fields in the handshake, the disk check and the replica's state. A start waits for one more log write before its first request, and an empty disk may need a third round. Not measured.
