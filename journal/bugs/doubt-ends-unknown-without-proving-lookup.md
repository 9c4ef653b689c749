# R8 preceded the lookup that could prove absence

Script: `history__doubt_ends_unknown_without_proving_lookup`.

- **Found by** the tester of recorded histories (a model).
- **How it showed.** With a `doubt_timeout` below the lapse time, a doubt became `outcome_unknown` although every lookup was answered.
- **Cause.** R8 is checked first, and its last condition is the lapse itself.
- **Fix.** R8 waits while a lookup can still prove absence. A lookup after `doubt_timeout` [proves nothing by itself](absent-after-doubt-timeout-repeats-effect.md), but consecutive ones do if each follows the last within the retention. So they are at most about a quarter of it apart, and the time that they have covered is committed as often.
- **Not done, or wrong at first.** Refusing such a `doubt_timeout` would have stopped nodes whose files have one.
- **Test.** `EvidenceRetentionTest.consecutiveLookupsProveAbsenceAfterTheDoubtTimeout`.
- **Cost.** One write for each quarter of `doubt_timeout` before the lapse. Speed was not measured.
