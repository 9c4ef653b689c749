# A burst of asynchronous events timed out together

- **Script.** `kits__burst_of_async_events_times_out_together`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** After a deploy, healthy Python events timed out, and a TypeScript worker killed itself.
- **Cause.** The timeout counted the other handlers' computing. TypeScript recorded no progress when a handler resumed.
- **Fix.** The timeout leaves out the event loop's delay, except for the handler's own share of it. With eight or more pending handlers, TypeScript counts each one's first resumption between two ticks as progress.
- **Test.** `test_an_event_does_not_time_out_while_it_waits_for_others_to_compute`, and "handlers that resume and compute one after another" in `worker.test.ts`
- **Cost.** A hung event times out later on a saturated event loop. An async hook slows the promises of a TypeScript worker while eight handlers are pending.
