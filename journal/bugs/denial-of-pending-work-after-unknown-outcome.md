# The denial of pending work was accepted after an unknown outcome

- **Script.** `histories__denial_of_pending_work_after_unknown_outcome_is_accepted`
- **Found by** the tester of these fixes (a model).
- **How it showed.** A charge that was still pending was denied and resubmitted.
- **Cause.** Only the open attempts of a settled obligation were timed.
- **Fix.** Work that was pending at its unknown outcome counts as running for `doubt_timeout`.
- **Not done, or wrong at first.** Work that is pending for longer than that can still be denied, since no lookup follows an outcome.
- **Test.** `ResolutionTest.cannotDenyAnUnknownOutcomeThatWasPendingBeforeTheDoubtTimeout`
- **Cost.** Such a denial waits for `doubt_timeout`. To record a failure sooner, leave the obligation open until a poll finds it.
