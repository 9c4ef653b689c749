# Bugs found by the exploration and the simulation

| Bug | How it was found | Fix |
|---|---|---|
| A delayed lookup reply of `declined` failed an obligation whose newer attempt then took effect | The first exhaustive exploration, once its provider could answer a lookup with `declined`. The hole was in the design too | A lookup's decline counts only if no attempt has started since. See ../effect-protocol.md |

The first 8,500 simulation seeds found nothing, which was suspicious, so the mutants came next: all ten are caught, the five that only the simulation
covers included.
