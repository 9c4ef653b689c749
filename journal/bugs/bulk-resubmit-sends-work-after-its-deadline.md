# A bulk resubmit sent work after its deadline

- **Script.** `zones__bulk_resubmit_sends_work_after_its_deadline`
- **Found by** the zones tester (a model).
- **How it showed.** 37 effects arrived over 8 s after their deadline.
- **Cause.** Each copy's TTL counted from the resubmit.
- **Fix.** The copy of withheld work keeps its deadline. Only overdue work that is resubmitted by its id gets a new one. The copy of a sent event keeps its source's time, from which the target's TTLs count.
- **Test.** `RestoreDecisionTest.copyOfWithheldWorkKeepsItsDeadline`
- **Cost.** One field in a command, from feature version 4.
