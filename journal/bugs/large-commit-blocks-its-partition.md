# A very large commit blocked its partition

- **Found by:** the tester of the memory bounds (a model).
- **How it showed:** One event that changed a million state keys, or many keys in a stream with a long name, delayed the partition's other commands by seconds. Nothing was lost.
- **Cause:** A commit is one command. Every replica read and wrote each of its keys in one task, and later entries followed it in the log.
- **Fix:** For over 10,000 changes, the leader computes the state's new size and the rerun's hash in many short tasks. The commit has these totals, and stores the changes in chunks of 2,048.
  `MergeState` commands then apply one chunk each. The commit alone decides everything, so a merge has no condition, and also runs for a paused or removed processor.
  Deliveries, rebuilds and reads of that state wait for the last chunk, and restart a merge that a term has left unfinished. No limit changed.
- **Rejected fixes, neither of them run:** Applying one entry over several tasks frees the thread, but not the entries behind it. A lower limit on an event's changes refuses what 0.2.0 accepted.
- **Tests:** `EncodedStateTest.writesAtMostOneBatchOfBytesForEachCommand`, which was expected to fail, and `ChunkedCommitTest`. The simulation has no commit of this size.
- **Result:** With a million keys in a stream name of 1,000 bytes, the longest append to another stream of the partition took 19.7 s before, and 0.5 s after. Changing those keys again made an append fail before, and took 0.25 s after (one run each, on a busy machine).
- **Limits:** One command still applies everything under feature version 1, for a result that changes one key twice against the protocol, and for a commit's outputs, of which an event has at most 10,000.
- **Cost:** A command, a table and two fields, from feature version 2. Such changes are written twice, and their old values read twice.
