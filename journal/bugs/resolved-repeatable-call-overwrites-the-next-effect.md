# A resolved repeatable call overwrote the next effect

- **Script.** `consensus__resolved_repeatable_call_overwrites_the_next_effect`
- **Found by** the core's tester (a model).
- **How it showed.** After a true `resolve --fulfilled`, a repeat that had timed out took effect after the lane's next obligation.
- **Cause.** Only a provider's reply could hold a lane.
- **Fix.** If the contract has `request_lifetime`, a decision holds the lane until the open attempts lapse: `outcome_unknown` always, and `fulfilled` if the contract allows resends. The state machine cannot tell an `idempotent` operation from a keyed one.
- **Not done, or wrong at first.** With keys and no `request_lifetime`, a decision releases the lane at once. A hold would last for half of `key_retention`, and leave the operator no remedy.
- **Test.** `RepeatableTest.operatorsDecisionHoldsTheLaneUntilTheUnansweredRequestsHaveLapsed`
- **Cost.** The lane can wait for `request_lifetime` after a decision, and for `max_sender_pause` if the sender was lost. One rule of feature version 4.
