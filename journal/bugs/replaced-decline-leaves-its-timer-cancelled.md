# A replaced decline left its timer cancelled

`repro/reruns__replaced_decline_leaves_its_timer_cancelled.py`, from the tester of the fixes to reruns (a model).

**How it showed.** A subscription was charged by the rerun, and never renewed.

**Cause.** A cancellation did not count as the follow-up of an outcome.

**Fix.** It does if it finds an open obligation or a pending timer.

**Test.** `LaterOutputTest.cancellationFollowsUpAnOutcome`.

**Cost.** Such an event is refused as `followed_up`. Cancellations of earlier releases, and those at ordinary later events, are not recorded.
