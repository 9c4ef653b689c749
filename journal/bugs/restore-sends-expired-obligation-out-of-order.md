# A restore sent an expired obligation after its successor

- **Script:** `recovery__restore_sends_expired_obligation_out_of_order`
- **Found by:** the recovery tester (a model)
- **How it showed:** The provider observed "second" and then "first".
- **Cause:** R6 finished the assumed attempt as if it were a real one. A repeated supersede came too late in the same way.
- **Fix:** A withdrawn obligation is not sent unless an attempt since the recovery is open. Without a way to get proof, it ends as `outcome_unknown` once no forgotten request can still arrive.
- **Rejected or failed:** It first waited for `doubt_timeout`. Seeds 1162 and 1682 showed that this ended the key windows of the whole lane.
- **Test:** `ForgottenHistoryTest.expiredOrSupersededObligationIsNotSentAfterItsSuccessorMayHaveBeen` and `withheldObligationReleasesItsLaneWithinTheKeyWindow`. The simulation checks such sends.
- **Cost:** It blocks its lane for `request_lifetime`, or without one for a quarter of `key_retention`, unless an operator resolves it.
