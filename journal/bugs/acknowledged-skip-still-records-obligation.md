# An event was charged after its skip was acknowledged

Script: `undo__acknowledged_skip_still_records_obligation`. Found by the tester of the operator's undo tools (a model).

**How it showed.** A new version was retrying the parked event when it was skipped, and its result was committed.

**Cause.** A skip that left the cursor alone changed nothing that a commit's condition names.

**Fix.** The condition includes the number of skipped events.

**Test.** `RolledBackTypeTest.commitsNoResultOfAnEventThatWasSkippedDuringItsDelivery`.

**Cost.** Two bytes in each commit, from feature version 2 on. Speed not measured.
