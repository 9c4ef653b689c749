# Bugs found by the exploration and the simulation

| Bug | How it was found | Fix |
|---|---|---|
| A delayed lookup reply of `declined` failed an obligation whose newer attempt then took effect | The first exhaustive exploration, once its provider could answer a lookup with `declined`. The hole was in the design too | A lookup's decline counts only if no attempt has started since. See ../effect-protocol.md |
| A forward step of the wall clock ended `doubt_timeout` seconds after the provider had accepted a request. The obligation became `outcome_unknown`, the lane moved on, and the effect landed after its successor's | Seeds 72,311 and 90,510, the only 2 of the first 100,000 to fail. The first 30,000 had passed. Both needed a 60 s timeout, a step of over 60 s, and accepted work still running | The leader also waits on its monotonic clock before it gives up, for `doubt_timeout` or at most 10 minutes. Waiting the whole 24 hours was rejected: daily restarts would then keep a doubt for ever |
| A false alarm of `DeployChecker`: it counted a batch's registrations before it read the batch's output. A commit that preceded a change of the state version in one batch was attributed to the new code, so its event was expected in a state that was rebuilt without its type | Seeds 58,020, 69,945, 72,522 and 74,256 of 100,000 at df64b85: "state differs from the fold of the history". The recording of skipped events and the reruns were suspected, wrongly. All four logs have such a batch, and the state that the documented model requires | The runtime is unchanged. The checker orders each applied commit by its index in the batch, and also rejects output without an applied commit. `DeployCheckerTest` has both orders, and a mutant restores the mistake |

The first 8,500 simulation seeds found nothing, which was suspicious, so the mutants came next: all ten are caught, the five that only the simulation
covers included.
