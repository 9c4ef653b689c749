# Restored work of an unread account was sent with a replaced secret

- **Found by** a reader of [the pin to the backup's secrets](replaced-secret-of-another-account-charges-twice.md) (a model). It has no script.
- **How it showed:** A backup preceded the leader's first read of an account's secret, which then selected another account. Restored work went to that account too. So did that of a backup of 0.2.0, if the resume preceded the read.
- **Cause:** Without a stored hash, the assumed attempt was pinned to nothing.
- **Fix:** A secret for which no earlier recovery count has a hash is ambiguous until `providers repin`. That replaces the special case for backups of 0.2.0, and its header field.
  A leader that is about to call for an unpinned forgotten attempt first commits the hash that it has read, so the periodic read need not have reached the account. An account without a pinned secret is not affected.
- **Test:** `ForgottenCredentialsTest.workOfAnUnreadAccountIsNotSentWithAReplacedSecret`, which was expected to fail, and the three tests after it.
- **Adapted:** `restore__unread_account_is_pinned_to_default_secret` and `accountWithoutAHashIsPinnedToTheDefaultSecretOnlyIfItHasNoSettings` expected such work to be sent without a repin, which is this bug.
  Both now give such an account the default secret, which must not release its work. They fail if the default hash is used for it. The test also fails if an account without settings gets no pin.
- **Cost:** Such work waits for a repin even if nothing has changed. So does work that is left from a restore under 0.2.0, after the upgrade. Speed not measured.
