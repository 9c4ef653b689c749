# A rerun by rolled-back code dropped a newer version's credit, and the stream did not park

- **Script:** `deploys__rerun_after_rollback_silently_drops_newer_credit`
- **Found by:** the second tester of the deploy fixes (a model). A regression of 47bc605c; 0.2.0 also fails.
- **How it showed:** Version 2 subtracted a credit from a balance. After a rollback, a rerun and the return of version 2, an invoice charged 200 cents instead of 50.
- **Cause:** `StateWriters` took a rerun that changed only scalar values for a correction, if the newer code had no output in that stream. A scalar can also hold a total of events that the older code ignores.
- **Fix:** The exception is removed, with the four unreleased fields that served it. Newer code parks the stream unless the rerun has reproduced the state.
- **Rejected:** Keeping the exception if both versions declare the same types would still lose what a new field of an existing type had added.
- **Test:** `MixedCodeTest.laterCodeIsParkedIfARerunHasChangedOnlyAScalar`. It replaces a test that required the exception, and still requires that nothing is rebuilt.
- **Changed script:** [`deploys__later_build_loses_fee_after_corrective_rerun`](later-build-loses-fee-after-corrective-rerun.md) accepts a park that `skip` ends.
- **Cost:** After a rerun by rolled-back code that only corrects numbers, streams also wait for an operator's `skip-parked`. Speed not measured.
