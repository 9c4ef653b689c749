# A state read at the first deploy claimed every event

`repro/history__state_read_at_first_deploy_claims_unprocessed_events.py`, from the tester who checked histories (a model).

**How it showed.** For some milliseconds, a read answered an empty state with the `next_offset` of the whole stream.

**Cause.** The node knew the processor before the partition did, and took the missing checkpoint for an idle one.

**Fix.** `next_offset` is 0 unless the head's `known_processor_count` includes the processor.

**Test.** `StateReadTest.stateOfAProcessorThatThePartitionDoesNotKnowIncludesNoEvent`.

**Cost.** None.
