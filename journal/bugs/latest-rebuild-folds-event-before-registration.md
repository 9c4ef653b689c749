# A rebuild of a stream from 0.1.0 can fold an event from before the registration

No script. Found by an earlier audit (a model).

**How it showed.** A `LATEST` processor that adds a type and changes its `stateVersion` gets an event of that type which preceded its registration. Only its
state changes.

**Cause.** 0.1.0 stored the first event that the processor got, and neither the offset nor the time of its registration.

**Fix.** None is possible. A stream whose undeclared event came just before the registration is stored exactly like one where it came just after, and the two
need opposite results. Starting later would leave events out on every stream created after the registration, and parking would stop all of those.
docs/guarantees.md states the assumption.

A second model checked this against the source of 0.1.0, and it holds. No record, head, header or definition has a log index or the time of a registration. An event that 0.1.0 withheld on another
stream would prove some events to be earlier, but there need not be one, and an operator who was asked would have no stored evidence either.

**Test.** `DeployTest.unversionedEntriesDoNotStoreWhetherAnUndeclaredEventPrecededTheRegistration` runs both executions, and finds every key and value of
the two stores equal. It first compared only two heads, which left open whether records or the header could tell. The metadata of 0.1.0 has no time or offset of a registration either, and only a log that is not yet compacted has their order.
`rebuildOmitsAnUndeclaredEventFromBeforeAnUnversionedRegistration` is expected to fail.

**Cost.** None.
