# Bugs found by the exploration and the simulation

| Bug | How it was found | Fix |
|---|---|---|
| A delayed lookup reply of `declined` failed an obligation whose newer attempt then took effect | The first exhaustive exploration, once its provider could answer a lookup with `declined`. The hole was in the design too | A lookup's decline counts only if no attempt has started since. See ../effect-protocol.md |
| A forward step of the wall clock ended `doubt_timeout` seconds after the provider had accepted a request. The obligation became `outcome_unknown`, the lane moved on, and the effect landed after its successor's | Seeds 72,311 and 90,510, the only 2 of the first 100,000 to fail. The first 30,000 had passed. Both needed a 60 s timeout, a step of over 60 s, and accepted work still running | The leader also waits on its monotonic clock before it gives up, for `doubt_timeout` or at most 10 minutes. Waiting the whole 24 hours was rejected: daily restarts would then keep a doubt for ever |

The first 8,500 simulation seeds found nothing, which was suspicious, so the mutants came next: all ten are caught, the five that only the simulation
covers included.
