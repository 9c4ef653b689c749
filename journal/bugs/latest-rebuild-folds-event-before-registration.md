# A rebuild of a stream from 0.1.0 can fold an event from before the registration

No script. Found by an earlier audit (a model).

**How it showed.** A `LATEST` processor that adds a type and changes its `stateVersion` gets an event of that type which preceded its registration. Only its
state changes.

**Cause.** 0.1.0 stored the first event that the processor got, and neither the offset nor the time of its registration.

**No automatic answer is right.** A stream whose undeclared event came just before the registration is stored exactly like one where it came just after, and the two
need opposite results. A second model confirmed that against the source of 0.1.0: no record, head, header or definition has a log index or the time of a registration.
The bug first stayed open for that reason, until a third model showed that waiting is safe.

**Fix.** From feature version 2, a rebuild parks at each declared event in the ambiguous range (`RegistrationBounds`). A skip says that the event preceded the registration, and a retry that it
followed it. The checkpoint keeps both bounds, so the registration can fall inside the range, and no later rebuild asks about the same event. A rerun selects nothing below the lower bound, and [refuses an undecided event](rerun-omits-events-before-first-event-of-latest-processor.md).

**Tests.** In `DeployTest`, `rebuildOmitsAnUndeclaredEventFromBeforeAnUnversionedRegistration`, `laterRebuildsKeepTheDecisionsOnAnUnversionedRegistration` and
`onlyAVersionThatDeclaresAnUndecidedEventWaitsForTheDecision` were seen to fail without the fix. The first required an omission without a decision, which no rule can give, and now requires the wait and the skip.
`rebuildsUnversionedCheckpointsWithNewTypes` now retries three streams, and expects the same offsets as before.
`unversionedEntriesDoNotStoreWhetherAnUndeclaredEventPrecededTheRegistration` runs both executions, and finds every key and value of the two stores equal. A second model found both changed tests as strict: they expect the same offsets, and now also each park.

**Cost.** Availability: every stream of 0.1.0 that has the added type before the processor's first event waits for an operator, even if it was created after the registration. One bulk retry releases them,
but each event that preceded the registration takes a skip of its own. Two fields in the checkpoint. Speed not measured.
