# A lagging lookup declined an accepted charge

- **Script.** `repairs__lagging_lookup_declines_an_accepted_charge`
- **Found by** the tester of the later fixes to replies (a model).
- **How it showed.** The charge was declined, and took effect.
- **Cause.** A state's denial counted at once for an acknowledged send, although the lookup could still show an earlier decline.
- **Fix.** It counts only after the lapse, as for any other send.
- **Test.** `StateReplyTest.declinedStateOfAcceptedWorkCountsOnlyAfterTheLapse`
- **Cost.** A real decline of pending work that a lookup without a key shows leaves the obligation open for `request_lifetime` plus `lookup_lag`. Not covered, by reading: a queue that leaves the state unchanged for longer than that wait, and an earlier `success` state.
