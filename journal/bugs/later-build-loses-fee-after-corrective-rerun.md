# After a corrective rerun, later code rebuilt the state and lost its one-time fee

- **Script:** `deploys__later_build_loses_fee_after_corrective_rerun`
- **Found by:** the tester of the deploy fixes (a model). For versions it was a known issue, and d3863c0 extended it to builds.
- **How it showed:** Build 3 rebuilt the state without a new `stateVersion`. That set its `fee_charged`, and recorded no obligation.
- **Cause:** Newer code repeated every rebuild by which older code had changed the state. Without that, code that keeps the rolled-back release's fee [charges it twice](rerun-after-rollback-drops-newer-state.md).
- **Fix:** No rebuild starts unrequested. The stream is parked, and the operator's `retry` rebuilds the state, while `skip` keeps it and the event. An exception for reruns that changed only
  scalar values [lost a credit](rerun-after-rollback-silently-drops-newer-credit.md), and was removed.
- **Rejected:** Rebuilding automatically when the same build returns also folds the events that only the older code processed, so a threshold among them loses its effect. Keeping the state whenever
  the newer code had no output would silently drop a total that it had accumulated.
- **Test:** `MixedCodeTest.laterVersionKeepsAStateThatARerunHasCorrected`, which was expected to fail, `laterCodeIsParkedIfARerunHasChangedOnlyAScalar`, `laterCodeIsParkedIfACorrectedScalarCanRecordAnEffect`
  and `rolledBackCodeContinuesAStreamThatAwaitsADecision`.
- **Changed tests:** `retryRebuildsOnceIfARerunHasDroppedAKey` and `RerunTest.higherVersionRebuildsOnceWhatRolledBackCodeHasRebuilt` now require the park, and the same rebuild after a retry. The simulation's operator retries
  such streams. So does `deploys__rerun_after_rollback_drops_newer_state`, which would otherwise pass on a parked stream.
- **Changed script:** Without that exception its stream parks, so it now skips a parked rebuild. It requires that park, and still exactly one fee, which an unrequested rebuild loses.
- **Cost:** Such streams wait for an operator, where 0.2.0 continued and could repeat an effect. That includes processors that never set `version`. One field of a failure.
  A commit with outputs names its build (9 bytes). Speed not measured.
