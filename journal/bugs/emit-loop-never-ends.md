# An emit loop never ended

- **Script:** `crashes__emit_loop_never_ends`
- **Found by:** an earlier audit (a model).
- **How it showed:** A processor that emits for each event that it emitted grew its stream until an operator paused it.
- **Cause:** An emitted event is ordinary input, and nothing bounded how many descend from one event.
- **Fix:** An emitted record names its root, the nearest ancestor that was not emitted. A commit is refused once 100,000 events were emitted for one root's emitted descendants, so the stream
  parks with that reason. That lets each event of the largest output emit ten more. `retry` restarts the count.
- **Rejected:** A limit on the depth does not end a loop that doubles. A count for each stream would park a long backlog. Dividing a budget among the children would park a processor that pages.
- **Test:** `EmitLoopTest`.
- **Cost:** One field in each emitted record, a second read of its source, and one stored entry for each root whose descendants emit. All from feature version 2. Speed not measured.
