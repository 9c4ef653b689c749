# One clock that was behind revived expired tokens

Script: `budgets__one_late_clock_revives_expired_tokens`.

- **Found by** the tester of budgets (a model). No release has the bug: [an earlier fix](one-wrong-clock-expires-tokens.md) caused it.
- **How it showed.** With one node down and another rebooted two days behind, an expired token and a rotated secret appended again, also through the node whose clock was right.
- **Cause.** Tokens expired by the lower bound of the time, which moves back when the range widens.
- **Fix.** `ClusterClock` records whether a majority has confirmed the node's holdover clock since the process started. Such a node checks tokens by that clock. Any other node refuses by the lower bound, accepts by the upper bound, and answers 503 in between. A starting node answers 503 to a token with an expiry until it has a time.
- **Test.** `ClockSkewTest.refusesAnExpiredTokenWhileOneOfTwoClocksIsBehind`.
- **Cost.** A node that starts during the disagreement cannot serve tokens whose expiry is between the bounds. A suspended machine's holdover clock is behind, so until a majority agrees again, that node alone accepts a token for longer by the suspension. No format or protocol changes.
