# Another processor repeated work during a rerun

Found by the simulation, in seed 1024211225, one of 2,100 of the strict invoicing workload. It has no script.

**How it showed.** The old code skipped event 1, and the charge for its duplicate, event 2, was cancelled. The rerun charged at event 1. Before its next commit, another processor compensated for the outcome of event 2. Event 2 was then skipped as `followed_up`, too late.

**Cause.** The search accepts event 1 because the rerun will replace the outcome of event 2. Nothing kept other processors from that outcome between the search and the commit for event 2.

**Fix** (`ReplaceableOutcomes`). While a processor has a rerun in a stream, the others stop before each of its outcomes that is not fulfilled, and before each denying note. Their hosts are deferred until the stream or the configuration changes. A commit names the owners of such outcomes, so the applier reads no record for two more rules:

- The commit is stale if an owner's rerun has begun since the delivery.
- Otherwise, if the receiver has a state or the commit has an output, it increments a counter in the owner's checkpoint. A search that read a lower count is outdated, and its events are refused as `changed`. That covers the time between the search and the request.

Rebuilds never wait, so two reruns do not block each other.

| Option | Why it lost |
|---|---|
| Refuse an event while a later outcome awaits another processor | With paused receivers, as the manual advises, only the last event of a stream would run, and the others would then need an override |
| Omit the outcomes of marked events | They are lost if the rerun never reaches their events |
| Wait only at the outcomes of marked events | A later page of the request may not have marked the event yet |
| Only make the commit stale | The delivery would repeat without end while the rerun is parked |

**Test.** `LaterOutputTest.laterDeclineIsNotRetriedByAnotherProcessorDuringTheRerun` and the three tests after it. All six cases fail without the fix. Later commits have changed the seed's schedule, so it no longer reruns anything. At d5c61be2 it fails, and passes with this fix, but then without a rerun's obligation, so that shows little. 1,200 fresh seeds from 1024330000 and 400 from 1024630000 had no violation.

**Cost.** A paused or parked rerun also stops other processors in that stream, at the first such outcome, with the `waiting_reason` `rerun`. A rerun's request may have to be repeated if a receiver commits during its search. `Commit`, `OutputPositions` and `OutputCheck` have one more field, from feature version 4. Speed was not measured.

**What remains.** A rerun that ends between the two events still releases the outcome: if its request is interrupted, another version takes over, or an operator skips event 2. The manual therefore still advises to pause the receivers.
