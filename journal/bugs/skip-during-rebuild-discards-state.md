# A plain skip during a rebuild discarded state for good

`repro/deploys__bulk_skip_discards_state_of_processed_event.py`, from the tester of deploys (a model).

**How it showed.** `skip-parked` skipped an event that had charged a one-time fee. Every later rebuild omitted it, and the fee was charged again.

**Cause.** The decision looked only at the reason `event_failed`, and not at whether the event had been processed.

**Fix.** The failure shows `replay`. Its skip needs `--failure-id` or `--reason`, is recorded as `skip_replay`, and lasts for one rebuild.

**Test.** `DroppedStateTest.skipOfAReplayNeedsItsReasonAndLastsForOneRebuild`.

**Cost.** A script that skips such a failure without its id is refused. Skips of earlier releases stay permanent.
