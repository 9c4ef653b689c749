Rank 1: A deploy that adds an event type still runs earlier events of that type, with effects, if they were appended while the processor was paused.

**Promise:** DP2: "Adding a type to `eventTypes` has no effect on earlier events, also in a stream that is parked or behind." The only exception that the manual names is "while there is no worker", and here a worker is connected throughout.

**Trigger:** One node, no fault. The operator pauses `billing`. `legacy` charges a renewal. The operator removes `legacy`, deploys a `billing` that adds `renewal`, and resumes it.

**Expected:** One charge of the renewal, as without the pause. **Actual:** Two.

**Cause (by reading, not traced to its line):** A paused processor is committed as absent, so `AddedTypes` treats the events of the pause as having waited for a worker.

**Fix:** Let only a missing worker begin an absence. Fix `reruns__undo_drops_events_of_a_restored_type_in_a_parked_stream` first: today it is this bug that makes the undo run a restored type's events from the pause. If that behaviour is intended, the manual's rule 2 and "Pause and remove" must say so.

**Runs:** 3 of 3 on 958f3def; the control passes. **0.4.0:** Has it too (1 of 1).
