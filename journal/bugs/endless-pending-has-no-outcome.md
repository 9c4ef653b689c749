# Endless `pending` has no outcome

A review noted that an overdue obligation blocks its lane for as long as a provider without `abort` answers `pending`.

No rule can end that wait. Take a lane with A and then B, where B has no TTL, and any time T at which a rule acts. In one execution the provider never finishes A. In the other it finishes A just after T.
Every reply until T is the same, and the contract has no call that stops A.

| At T, the rule | In the second execution |
|---|---|
| records `expired`, `declined` or `invalid` | The outcome is false |
| records `fulfilled` | It is true, but false in the first execution |
| records `outcome_unknown` and sends B | B takes effect before A |
| records `outcome_unknown` and holds B, or fails it unsent | B has no outcome, or valid work is lost, and A has lost a definite outcome |

So the obligation waits as `accepted`, and `surety obligations resolve ID --failed outcome_unknown` ends that. docs/guarantees.md states the assumption that a provider finishes what it accepts.
The other half of the review's note, a pod that cannot start, can be stopped and [is fixed](pod-that-cannot-create-its-container-stays-open.md).

`AcceptedObligationTest.staysOpenForDaysWithFewPollsAndNoWrites` and `ResolutionTest.cannotDenyAPendingEffectAfterAPollThatSaysNothing` cover the wait and its end.
