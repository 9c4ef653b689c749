# A late `absent` counted as proof

Script: `effects__absent_after_doubt_timeout_repeats_effect`.

- **Found by** the effects tester (a model).
- **How it showed.** After a pause or a stop of over `doubt_timeout`, an effect happened twice, or was recorded as `expired`.
- **Cause.** `absent` closed lapsed attempts at any age, although a provider need report an effect only for `doubt_timeout`.
- **Fix.** `RetentionClock` judges each reply when it arrives, by the wall and the monotonic clock, and removes the proof from a late one. That needs no new rule in the state machine, so it also holds during an upgrade, and a reply that is committed late stays valid. Each `absent` that counts restarts the retention. The simulated provider and the explorer's model now forget effects. The simulated one keeps them longer in seeds whose clocks step back by more than the documented margin, by that excess.
- **Not done, or wrong at first.** A fixed bound from the first attempt would have made every doubt unprovable whose lapse takes longer than `doubt_timeout`. The first version also distrusted a wall clock that is behind although the monotonic clock had measured the whole time; `WallClockTest` showed that.
- **Test.** `EvidenceRetentionTest`, and the mutants `OLD_ABSENT_IS_PROOF` and `PROVIDER_NEVER_FORGETS`. `DoubtProgressTest.waitsForMaxSenderPauseOnceAcrossLeadersAndClockSteps` expected a resend after a step of 1 h between two leaders with a `doubt_timeout` of 10 min, which cannot be told from this bug. Its `doubt_timeout` is now 2 h.
- **Cost.** A doubt without an answered lookup for 7/8 of `doubt_timeout` can no longer be resent. It assumes that the majority's clock steps back by less than the other eighth. Two stored fields, from feature version 2. Speed was not measured.
