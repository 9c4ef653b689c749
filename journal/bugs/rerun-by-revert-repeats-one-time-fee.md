# A rerun by a revert made the next version repeat a one-time fee

`repro/deploys__rerun_by_reverting_version_repeats_one_time_fee.py`, from the tester of deploys (a model).

**How it showed.** Version 3 reverted a fee and rebuilt the state without `fee_charged`. Version 4 charged the fee again.

**Cause.** A rebuild counted as a loss only if a higher version had written the state.

**Fix.** `DroppedFields` stores hashes of the state's keys and field paths before a rebuild under an unchanged `stateVersion`. If the result lacks one, every other build parks as `state_rebuilt` until an operator decides. The missing paths stay recorded through further rebuilds. Comparing values lost, because every fix changes some. It remains the fallback above 1 MiB or 8,192 paths, where a list would make the commit unbounded.

**Test.** `DroppedStateTest`, and the simulation's `RebuildChecker`.

**Cost.** A new table. The next deploy parks each stream in which a rerun has dropped a key on purpose, or has changed a very large state. Such a rebuild reads and parses the state twice more. Speed not measured.
