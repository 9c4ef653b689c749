# A denial after an unknown outcome skipped the lapse

- **Script.** `consensus__denial_after_unknown_outcome_skips_the_lapse`
- **Found by** the core's tester (a model).
- **How it showed.** The 409 for an early denial advised `outcome_unknown` and then the finding. That was accepted at once, and the resubmit charged twice.
- **Cause.** Only an open obligation had its attempts timed.
- **Fix.** The leader refuses a denial until the attempts that the unknown outcome left open have lapsed, and the advice no longer mentions a finding.
- **Not done, or wrong at first.** It missed [pending work](denial-of-pending-work-after-unknown-outcome.md).
- **Test.** `ResolutionTest.cannotDenyAnUnknownOutcomeBeforeItsAttemptHasLapsed`
- **Cost.** If the sender may still run, a denial waits for `max_sender_pause`.
