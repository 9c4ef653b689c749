# No decision released a stream that a canary had parked

`repro/deploys__canary_parks_streams_that_no_decision_can_release.py`, from the tester of deploys (a model).

**How it showed.** Both `retry` and `skip` told the operator to wait for the registered version, which never got the stream.

**Cause.** A decision about a rebuild required the failure of the registered version.

**Fix.** It also accepts that of the rollout's version. A canary without `REBUILD` then parks as `unfinished_rebuild` before any reset.

**Test.** `RolloutTest.decisionReleasesAStreamThatACanaryHasParked`.

**Cost.** None.
