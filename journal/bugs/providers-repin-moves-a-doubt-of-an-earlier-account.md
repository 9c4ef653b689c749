# `providers repin` moved a doubt of an earlier account

- **Script.** `connectors__providers_repin_moves_a_doubt_of_an_earlier_account`
- **Found by** the connectors tester (a model).
- **How it showed.** The confirmation of a token's renewal also moved a doubt from two accounts ago, which was charged twice.
- **Cause.** The command did not know what each obligation was pinned to.
- **Fix.** An obligation shows a `pinned_settings_id` and `account_changed`. With several ids the command repins nothing and lists them, and `--from ID` selects. It skips a changed `account_id`.
- **Not done, or wrong at first.** If only one group waits, the command moves it, however many changes ago it was pinned. Nothing records the changes of a secret file.
- **Test.** `CommandFailureTest.repinMovesOnlyTheSettingsThatTheOperatorNames`, `StateReplyTest.doubtsOfDifferentSecretsHaveDifferentSettingsIds`
- **Cost.** A script that repins several accounts' replaced secrets at once needs `--account` or `--from`.
