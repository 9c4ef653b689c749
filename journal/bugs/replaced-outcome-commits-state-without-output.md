# A replaced outcome committed its state without its output

`repro/deploys__replaced_outcome_commits_state_without_output.py`, from the tester of deploys (a model).

**How it showed.** After the undo of a deploy, another processor stored `CANCELLED`, sent no message, and ignored the fulfilled charge.

**Cause.** Other processors got a replaced outcome as an imported event, whose output the commit dropped.

**Fix.** No processor gets an outcome that was replaced before its turn. The replacement records who had passed it (`processed_ends`), so their rebuilds still include it. It also raises `omission_count` of the others, which makes a delivery in flight stale.

**Test.** `LaterOutputTest.anotherProcessorCommitsNoCallForAReplacedOutcome` and `rebuildIncludesAnOutcomeThatWasReceivedBeforeItsReplacement`. The simulation and the audit allow an observer to lack only such outcomes.

**Cost.** New fields, from feature version 4. An outcome that an earlier release replaced is omitted only at its first delivery, because nothing records who had received it.
