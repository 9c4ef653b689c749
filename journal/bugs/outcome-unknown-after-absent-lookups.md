# `outcome_unknown` after lookups that found no effect

- **Found by** `bin/simulate seeds 0 100000`: seeds 42632, 55432, 65692 and 68492. It was not shown on real processes.
- **How it showed.** After a short restore, an obligation got its first call only after its key window had closed, and ended as `outcome_unknown`.
- **Cause.** A withheld obligation blocked its lane, or delayed the outcome that caused it. With keys and a lookup, that one ends at the first committed `absent` after a quarter of `key_retention`.
  But a repeated `absent` costs no write, so it was never committed. The simulation hid this, because a lookup of several pages commits its result. With single pages the lane waited for all of `doubt_timeout`.
- **Fix.** `CallRunner` commits the `absent` that ends such a doubt.
- **Wrong guess.** The checker was suspected. It was right, and is unchanged.
- **Test.** `ForgottenHistoryTest.withheldObligationReleasesItsLaneAlthoughEachLookupRepeatsTheLast`, and the four seeds in `SimulationTest`.
- **Cost.** One write for each such obligation.
