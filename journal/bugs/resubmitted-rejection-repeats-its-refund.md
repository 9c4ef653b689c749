# A resubmitted rejection repeated its refund

- **Script.** `zones__resubmitted_rejection_repeats_its_refund`
- **Found by** the zones tester (a model).
- **How it showed.** The copy of a denied shipment was declined again, and its refund was sent a second time under a new key.
- **Cause.** The copy's outcome counted as new work, but a denial does not cover the lost history's reactions.
- **Fix.** A copy or a rerun's obligation records its original's recovery count, which its outcome and notes inherit (`Rule.RESTORED_COPIES`). That includes a fulfilment, which a provider with keys can replay.
- **Test.** `RestoreDecisionTest.reactionToTheDeclineOfACopyOrRerunIsWithheld`
- **Cost.** Each step of a chain of reactions needs an operator's decision. One field in a record.
