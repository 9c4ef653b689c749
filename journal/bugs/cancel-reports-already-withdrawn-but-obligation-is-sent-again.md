# A cancel said `already_withdrawn` for a charge that was resent

Script: `undo__cancel_reports_already_withdrawn_but_obligation_is_sent_again`.

- **Found by** the tester of operators' actions (a model).
- **How it showed.** An overdue doubt at a provider with only keys was reported as waiting for proof, and R6 then sent it.
- **Cause.** Both cancels tested for a withdrawal before they tested whether it is too late.
- **Fix.** They test in the other order.
- **Test.** `DeferredWithdrawalTest.cancelOfAnOverdueDoubtThatIsStillResentIsTooLate`, for the single cancel. The script covers the bulk one.
- **Cost.** None: only the refusal differs.
