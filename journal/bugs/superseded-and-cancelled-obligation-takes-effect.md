# A supersede during a call was forgotten

Script: `history__superseded_and_cancelled_obligation_takes_effect`.

- **Found by** the tester of recorded histories (a model).
- **How it showed.** The call ended with 429, and the superseded obligation was sent again.
- **Cause.** `withdrawByKey` dropped a request that was too late, and the key then named the successor.
- **Fix.** The cause is stored with the obligation, and withdraws it as soon as it cannot have an effect. That covers a processor's cancel too.
- **Test.** `DeferredWithdrawalTest.aSupersedeDuringACallAppliesIfTheCallHadNoEffect`.
- **Cost.** One stored field, from feature version 2. A request that an earlier release dropped stays lost.
