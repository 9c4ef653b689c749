# TypeScript workers passed a large state back and forth

- **Script.** `kits__typescript_workers_pass_large_states_back_and_forth`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** With two workers, a stream with two million keys was not processed.
- **Cause.** The I/O thread decoded every state entry, which delayed its heartbeats by more than 800 ms, so the node reassigned the delivery.
- **Fix.** That thread skips the state and the events of a large delivery. The node still reassigns without a backoff.
- **Test.** "the I/O thread decodes no state of a large delivery" in `worker.test.ts`
- **Cost.** None.
