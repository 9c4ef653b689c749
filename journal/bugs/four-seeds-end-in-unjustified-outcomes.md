# Four simulation seeds end in outcomes that the checker cannot justify (open)

- **Found by:** `bin/simulate seeds 0 100000` on `e98a8758`. No seed lost an event or repeated an effect. Neither kind is diagnosed, and the checker may be at fault.

| Seeds | Outcome | Test, expected to fail |
|---|---|---|
| 17757, 64002, 98142 | After a restore, `outcome_unknown`, because a forgotten request may have had the key. A lookup had reported `absent` before the effect appeared | `SimulationTest.justifiesOutcomeUnknownForASharedKey` |
| 58465 | `declined` by an abort after the key window, following 33 attempts. The checker accepts `declined` only after a rejection | `SimulationTest.justifiesAnAbortAfterTheKeyWindow` |
