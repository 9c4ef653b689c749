# A rebuild of a stream from 0.1.0 can fold an event from before the registration

No script. Found by an earlier audit (a model).

**How it showed.** A `LATEST` processor that adds a type and changes its `stateVersion` gets an event of that type which preceded its registration. Only its
state changes.

**Cause.** 0.1.0 stored the first event that the processor got, and neither the offset nor the time of its registration.

**Not fixed.** No automatic answer is right. A stream whose undeclared event came just before the registration is stored exactly like one where it came just after, and the two
need opposite results. Starting later would leave events out on every stream created after the registration, and parking would stop all of those.
docs/guarantees.md states the assumption.

A second model confirmed that against the source of 0.1.0: no record, head, header or definition has a log index or the time of a registration.

**Left to try, not implemented.** A third model showed that waiting is safe: park only the streams with a newly declared event in the ambiguous range, and let an operator who knows the deploy time decide. That would also park
every stream that began with the new type after the registration, whose rebuild `DeployTest` now requires without a decision. A retry or skip would not suffice either, since the registration can fall inside the range.

**Test.** `DeployTest.unversionedEntriesDoNotStoreWhetherAnUndeclaredEventPrecededTheRegistration` runs both executions, and finds every key and value of
the two stores equal. It first compared only two heads, which left open whether records or the header could tell. The metadata of 0.1.0 has no time or offset of a registration either, and only a log that is not yet compacted has their order.
`rebuildOmitsAnUndeclaredEventFromBeforeAnUnversionedRegistration` is expected to fail.

**Cost.** None.
