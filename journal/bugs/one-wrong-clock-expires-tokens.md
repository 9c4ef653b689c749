# One clock that was ahead expired tokens on every node

Script: `zones__one_wrong_clock_expires_tokens_on_every_node`.

- **Found by** the tester of zones (a model).
- **How it showed.** With one node down and another rebooted two days ahead, a token with a day left got 401.
- **Cause.** Tokens expired by the upper bound of the time.
- **Fix.** They expire by the lower bound, as timers and obligations do.
- **Test.** `ClockSkewTest.acceptsAnUnexpiredTokenWhileOneOfTwoClocksIsAhead`.
- **Cost.** While the clocks disagree without a majority, a token can outlast its expiry by their difference. A revocation needs no clock. That [revived expired tokens](late-clock-revives-expired-tokens.md), and has been replaced.
