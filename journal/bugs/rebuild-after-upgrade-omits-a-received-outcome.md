# A rebuild after the upgrade omitted a received outcome

`repro/reruns__rebuild_after_upgrade_omits_a_received_outcome.py`, from the tester of the fixes to reruns (a model).

**How it showed.** A count of declines lost one in a rebuild with the same code.

**Cause.** The fix for replaced outcomes took the missing list of receivers of 0.4.0 for an empty one.

**Fix.** A replacement says that it has the list. Without it, only a first delivery omits the outcome.

**Test.** `LaterOutputTest.rebuildIncludesAnOutcomeThatWasReplacedBeforeFeatureVersion4`.

**Cost.** If such an outcome still awaited its first delivery at the upgrade, a later rebuild includes it.
