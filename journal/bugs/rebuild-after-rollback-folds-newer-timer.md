# A rebuild by rolled-back code counted the newer version's timer

No script. A lead of the tester of the deploy fixes (a model), which a test then reproduced.

**How it showed.** Older code that counts invoices had a count of 3 for two invoices.

**Cause.** The check of a newer timer applied only at its first turn.

**Fix.** Every delivery of such a timer has the check. In a rebuild, a timer that fails it is omitted.

**Test.** `RollbackTimerTest.rebuildByOlderCodeOmitsATimerThatItDoesNotExpect`. `rebuildByEqualCodeIncludesItsTimer` guards the other direction.

**Cost.** One optional field of the worker protocol, which workers of 0.2.0 ignore. Such a rebuild also reads and runs each newer timer's source. A timer of the
code's own that the heuristic does not recognize is missing from the state until the higher version rebuilds it. Speed not measured.
