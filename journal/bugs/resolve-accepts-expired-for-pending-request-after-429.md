# A throttled poll hid that a request is pending

Script: `undo__resolve_accepts_expired_for_pending_request_after_429`.

- **Found by** the tester of operators' actions (a model).
- **How it showed.** `resolve --expired` was accepted while the provider was working on the request.
- **Cause.** `isPending` read only the kind of the last listed evidence.
- **Fix.** From feature version 2, a request is pending while it is accepted and no poll has put that in doubt. `outcome_unknown` stays allowed.
- **Test.** `ResolutionTest.cannotDenyAPendingEffectAfterAPollThatSaysNothing`.
- **Cost.** None.
