# Running work with an unusual state is aborted (open)

- **Found by:** the review of [the fix for a result's own state](state-field-of-result-blocks-applied-effect.md) (a model), which causes it.
- **How it shows:** With `abort` and no lookup, a 200 with `"state":"warmup"` is aborted and fails as `declined`. That is true, since `aborted` proves that there is no effect, and the message names the abort. It is worse than waiting, because the work could have finished.
- **Cause:** That reply cannot be told from a finished result with `"state":"CA"`. Waiting blocks the lane of every such result until the key window closes, and only the abort can ask.
- **Partial fix:** If `applied_states` is set, every unlisted state waits. An unlisted failure then waits too, for its TTL or the end of the key window.
  The abort still follows then, or [without keys](keyless-abort-contract-never-asks-its-provider.md) in the last eighth of `doubt_timeout`.
- **No fix is possible:** Provider A has finished and replays `{"state":"X"}` for good. Provider B replays the same bytes until its work ends at a time T. The contract has two calls, and resends look the same until T.
  A rule that aborts after a time W ends B's work if T > W. One that never aborts blocks A's lane until the key window closes, and a list of words only moves the problem to the next word.
  B can end this by answering `"state":"pending"` or 202, as the protocol requires, and the operator by `applied_states`.
- **Test:** `HttpConnectorTest.asksForNoAbortIfAppliedStatesIsSet`. `asksForNoAbortOfRunningWorkWithAnUnusualState` is expected to fail.
