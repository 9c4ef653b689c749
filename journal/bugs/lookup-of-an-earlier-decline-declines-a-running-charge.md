# A lookup of an earlier decline declined a running charge

- **Script.** `replies__lookup_of_an_earlier_decline_declines_a_running_charge`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** The charge was declined, and then took effect.
- **Cause.** Only a fulfilment took into account that a reply reports a state.
- **Fix.** Such a denial counts only after the open attempts have lapsed.
- **Test.** `StateReplyTest.declinedStateCountsOnlyAfterTheLapse`
- **Cost.** The decline waits for `request_lifetime`. A contract without one is not covered.
