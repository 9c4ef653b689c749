# An inherited cleanup tried only the pinned secret

- **Found by** the simulation of a submission that was not released.
- **How it showed.** With short terms and a replaced secret, it never finished.
- **Cause.** Each leader began with the pinned secret.
- **Fix.** If that is outdated, a leader begins with either.
- **Test.** `CleanupTest.triesAReplacedSecretAlthoughEachTermAllowsOneCall`.
- **Cost.** None.
