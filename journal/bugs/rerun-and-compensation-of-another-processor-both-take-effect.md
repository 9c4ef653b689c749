# A rerun and another processor's compensation both took effect

No script. A lead of the tester of the deploy fixes (a model), which a test then reproduced.

**How it showed.** A second processor refunded an expired obligation that a rerun also charged.

**Cause.** Follow-ups and replaced outcomes counted only for the obligation's own processor.

**Fix.** Any processor's follow-up refuses the rerun, also in the search of older data. For an outcome that is already replaced, another processor keeps only its
state changes, as for an imported event. The commit checks that, because a delivery can be in flight.

**Failed attempt.** Omitting the outcome for every processor broke the promise that a processor sees each event, which `RerunSimulationTest` reported.

**Test.** `RerunTest.rerunExcludesTheCompensationOfAnotherProcessor`.

**Cost.** A processor that only reports outcomes also causes `followed_up` unless it is paused. Another processor's state can note a compensation whose
obligation was discarded, as after any rebuild. Speed not measured.
