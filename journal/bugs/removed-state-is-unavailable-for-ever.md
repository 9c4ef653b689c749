# A removed processor's state answered 503 for ever

`repro/leads__removed_processor_state_is_unreadable_for_ever.py`, from the tester of leads (a model).

**How it showed.** The processor was removed during a rebuild, and clients retried its state without end.

**Cause.** The read did not consider that a removed processor never catches up.

**Fix.** It answers 410 and names the cause. Refusing the removal lost, because no index lists the unfinished rebuilds of all partitions.

**Test.** `StateReadTest.stateStaysIncompleteIfItsProcessorIsRemovedDuringAReset`, and the script for the status.

**Cost.** That state is lost, as before.
