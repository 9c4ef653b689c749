# The platform example reported an unknown creation as failed

- **Source:** `user__sandbox_example_reports_an_unknown_creation_as_failed`. Found by the tester who acted as a new user (a model).
- **Symptom:** the stream had `sandbox.failed`, and the sandbox ran forever without a bill.
- **Cause:** the last branch of `handleOutcome` took every outcome but `Fulfilled`. `ReviewProcessor` had the same mistake.
- **Fix:** an unknown creation keeps its state and emits `sandbox.unknown`. The operator's finding then continues it like an outcome. An unknown review emits `review.unknown`. The tester of these fixes (a model) found that the new event type needs a higher version, without which a cluster of 0.4.0 refused the worker (`feeds__platform_example_is_refused_after_an_upgrade`).
- **Test:** `PlatformTest.billsAndDeletesUnknownSandboxOnceItIsFound`, `reportsUnknownSandboxAsFailedOnceItIsDenied` and `doesNotReportUnknownCommentAsFailed`.
- **Cost:** none.
