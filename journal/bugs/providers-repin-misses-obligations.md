# `providers repin` missed obligations and ended early

Script: `clients__providers_repin_misses_paused_obligations`.

- **Found by** a tester (a model) in the source, and shown by the clients tester (a model).
- **How it showed.** It skipped an obligation that was paused or had a call in flight, and failed at one that had settled since the listing. An accepted obligation whose polls fail was not listed as in doubt.
- **Cause.** It selected by the one reason for waiting, and took every 409 for an error.
- **Fix.** An obligation has the field `outdated_settings`. A 409 is ignored once that is false. `in_doubt` includes an accepted obligation whose last poll got no answer.
- **Test.** `CommandFailureTest.repinsPausedObligationsAndContinuesPastOneThatHasSettled`, `SettingsChangeTest.reportsOutdatedSettingsWhileTheProviderIsPaused` and `AcceptedObligationTest.isListedAsInDoubtWhileItsPollsFail`.
- **Cost.** One field in the API.
