# A doubt was pinned to a version without its account

Script: `effects__doubt_of_unlisted_account_never_settles`.

- **Found by** the effects tester (a model).
- **How it showed.** After a SIGKILL, obligations stayed in doubt although their account had been added. The script depends on timing.
- **Cause.** An attempt was committed before the node found that it could make no request.
- **Fix.** No attempt starts while the secrets are unreadable. A doubt from an earlier release or a restore gets an account that is listed later, if its settings are the same.
- **Test.** `PinnedSettingsTest.commitsNoAttemptWhileTheSecretsAreUnreadable` and `aDoubtUsesAnAccountThatIsListedLaterWithTheSameSettings`, on the virtual clock.
- **Cost.** Such an obligation shows its error with an attempt count of 0.
