# An overdue repeatable call blocked its lane

- **Script.** `connectors__overdue_repeatable_call_blocks_its_lane`
- **Found by** the connectors tester (a model).
- **How it showed.** Under `wait`, it stayed in doubt for a day without a call.
- **Cause.** The rule for final doubts ignored that the policy forbids the resend.
- **Fix.** Such a doubt ends once its attempts have lapsed, also under keys without a lookup or an abort. The exploration's check of progress then found the same stall for a cancelled obligation that a restore puts in doubt, which the rule now covers too.
- **Test.** `UnconfirmedAcceptanceTest.overdueRepeatableCallThatMayNotBeRepeatedEndsAtItsLapse`
- **Cost.** An operator can no longer switch it to `finish` later. One rule of feature version 4.
