# A throttled old token paused the new one

- **Script.** `connectors__throttled_old_token_pauses_the_new_one`
- **Found by** the connectors tester (a model).
- **How it showed.** One doubt paused its target for an hour after each resume.
- **Cause.** A throttled reply applied to its scope under any settings, and was no failure.
- **Fix.** Under outdated settings it delays only its own call, and lists the obligation for a repin.
- **Test.** `ReplacedSettingsTest.throttledReplyToAReplacedSecretConcernsOneCallAndAwaitsARepin`
- **Cost.** Each such obligation obeys a `Retry-After` for at most a minute.
