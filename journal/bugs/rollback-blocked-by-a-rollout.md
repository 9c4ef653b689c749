# A rollback never took over during a rollout

`repro/deploys__rollback_never_takes_over_during_a_rollout.py`, from the tester of deploys (a model).

**How it showed.** No stream was processed, while the worker promised a takeover after 5 s.

**Cause.** A rollout prevented the registration of every other version.

**Fix.** It allows a lower one, and the return of a rolled-back version below its own, whose workers may only have restarted.

**Test.** `RolloutTest.rollbackAndItsUndoAreRegisteredDuringARollout`.

**Cost.** A canary gets no events while the rolled-back declaration differs from its own.
