# A raised `call_timeout` did not reach a doubt

Script: `effects__raised_call_timeout_never_reaches_doubt`.

- **Found by** the effects tester (a model).
- **How it showed.** Each resend timed out as before, and `repin` was refused.
- **Cause.** The timeouts were pinned with the settings.
- **Fix.** From feature version 2, a pinned obligation uses the longest of its pinned, its current and its attempts' `call_timeout`, also for its lapse. With unchanged settings it follows `doubt_timeout`, `poll_interval` and the staleness policy.
- **Test.** `PinnedSettingsTest.aDoubtGetsARaisedCallTimeout`, `anAttemptLapsesByItsOwnCallTimeoutAfterThatIsLoweredAgain` and `aDoubtGetsARaisedDoubtTimeout`.
- **Cost.** One stored field. A lowered `doubt_timeout` now applies to existing doubts too.
