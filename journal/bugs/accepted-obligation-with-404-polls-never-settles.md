# Rejected polls never started a doubt

Script: `effects__accepted_obligation_with_404_polls_never_settles`.

- **Found by** the effects tester (a model).
- **How it showed.** An accepted obligation whose polls got 404 stayed open for good.
- **Cause.** A rejected poll was always blamed on the configuration.
- **Fix.** `PollWatch` counts it as unanswered if other work of the account succeeded since the previous rejection. Without such work the obligation waits as `misconfigured`, which a correction or `resolve --failed outcome_unknown` ends.
- **Not done, or wrong at first.** A timeout alone would fail all accepted work after a long outage of credentials.
- **Test.** `AcceptedObligationTest.rejectedPollsStartADoubtOnlyIfOtherWorkSucceeds`.
- **Cost.** If sends work and every lookup is rejected for `doubt_timeout`, accepted work becomes `outcome_unknown`.
