# A stream was parked again after the operator had decided on its state

- **Found by:** seed 10962 of the simulation, once its operator also skipped rebuilds. No script.
- **How it showed:** A second `surety.processor.parked` event followed the skip. A retry of that park would have rebuilt the state that the operator had kept.
- **Cause:** A new version's park was submitted before the skip was applied, and a decision changes nothing in a command's condition.
- **Fix:** Such a park is stale unless the decision is still due.
- **Test:** That seed in `SimulationTest.parksExactlyTheStreamsWhoseStateOlderCodeHasRebuilt`. It was seen to fail without the fix.
- **Cost:** None.
