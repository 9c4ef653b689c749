# `outcome_unknown` after lookups that found no effect (open)

Found by `bin/simulate seeds 0 100000` on `0ad3027`. It has not been shown on real processes.

**How it shows.** Seeds 42632, 55432, 65692 and 68492 fail with "unjustified outcome". The obligation has one open attempt, and lookups after the end of its key retention found no effect.
It ends as `outcome_unknown`, although `PromiseChecker` holds that the contract can resolve the doubt. No other seed has a violation.

**Cause.** Not found, and no fix was tried. `PromiseChecker.canResolveDoubt` accepts any contract with `key_retention`, even after that has ended, so the checker may be wrong.
The other suspect is the stricter rules for old evidence.

**Test.** `SimulationTest.justifiesOutcomeUnknownAfterAbsentLookups` runs seed 42632 and is expected to fail. A change of the simulation's random draws can move the failure to other seeds.
