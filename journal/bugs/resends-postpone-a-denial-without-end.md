# Resends postponed an operator's denial without end

- **Found by** the tester of the effect rules' fixes (a model), as a lead. No release had it.
- **How it showed.** With keys and `request_lifetime`, `resolve --expired` kept answering "Try again in 13 s".
- **Cause.** A denial waits until every attempt has lapsed, and each resend opened another.
- **Fix.** After an early denial, the next resend waits until 30 s after the last lapse.
- **Test.** `ResolutionTest.pausesResendsSoThatARepeatedDenialSucceeds` and `resendsAgainIfADenialIsNotRepeated`
- **Cost.** A denial that is not repeated delays one resend by that long.
