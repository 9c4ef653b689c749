# An added provider let a paused account exclude the others

- **Script:** `core__added_provider_lets_paused_account_exclude_others`
- **Found by:** the core tester (a model). No release had it.
- **How it showed:** After `providers apply`, no other account of that partition got a call.
- **Cause:** The provider's part of the lane table fell below its unshared lanes, which no newcomer could replace.
- **Fix:** When the part falls, also for a further replica, the excess lanes become shared.
- **Test:** `BacklogTest.queuesAnotherAccountAfterFurtherProvidersHaveLoweredTheLimit`
- **Cost:** One pass over the table for each such change.
