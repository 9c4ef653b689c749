# A state was served half rebuilt

- **Source:** a lead from reading `PageReader.readState` (a model), and shown by the client tester (a model) with `clients__state_read_during_rebuild_returns_partial_value`.
- **Symptom:** during a rebuild or rerun, the state route answered 200 with an empty, half-deleted or older state.
- **Cause:** it ignored the checkpoint's rebuild fields.
- **Fix:** it answers 503 until the rebuild has reached the cursor at which it began. A flag would have left existing programs with the wrong answer.
- **Test:** `RequestLimitsTest.refusesToReadAStateThatIsBeingRebuilt`.
- **Cost:** a state cannot be read while its rebuild runs, is paused or is parked.
