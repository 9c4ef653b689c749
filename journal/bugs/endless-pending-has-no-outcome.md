# Endless `pending` has no outcome

A review noted that an overdue obligation blocks its lane for as long as a provider without `abort` answers `pending`.

No rule can end that wait truthfully. A provider that never finishes, and one that finishes just after any chosen timeout, give the same replies until then.
For the second one, `expired` is false, and `outcome_unknown` lets the lane's next effect overtake this one. So the obligation waits as `accepted`, and
`surety obligations resolve ID --failed outcome_unknown` ends that. docs/guarantees.md now states the assumption that a provider finishes what it accepts.

`AcceptedObligationTest.staysOpenForDaysWithFewPollsAndNoWrites` and `ResolutionTest.cannotDenyAPendingEffectAfterAPollThatSaysNothing` cover the wait and its end.
