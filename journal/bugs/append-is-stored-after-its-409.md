# An append was stored after its 409

- **Source:** `leads__append_is_stored_after_its_409`. Found by the tester of leads (a model).
- **Symptom:** a node repeated a slow forwarded append at a new leader and passed on its 409. The first copy arrived once the stream had reached the expected offset.
- **Cause:** `PartitionRouter` treated every conflict as final.
- **Fix:** after an unanswered attempt, a conflict whose expected offset is ahead of the stream becomes 503. Other conflicts stay 409. `OffsetConflicts` reads the message, because leaders of earlier releases send nothing else.
- **Test:** `PartitionRouterTest.passesOnAConflictOfARepeatOnlyIfItIsFinal`.
- **Cost:** none.
