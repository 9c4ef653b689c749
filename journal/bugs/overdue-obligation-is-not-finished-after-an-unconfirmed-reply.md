# An overdue obligation was not finished after an unconfirmed reply

- **Script.** `history__overdue_obligation_is_not_finished_after_an_unconfirmed_reply`
- **Found by** the history tester (a model).
- **How it showed.** The policy `finish` never sent it again.
- **Cause.** Any withdrawal ended the resends of an accepted obligation.
- **Fix.** R6 applies while the acceptance is unconfirmed, unless the contract has an abort.
- **Test.** `UnconfirmedAcceptanceTest.overdueObligationFollowsItsPolicy`, and the exploration's check of progress
- **Cost.** None.
