# A TypeScript stream stayed parked after a database outage

- **Script.** `sdks__typescript_stream_stays_parked_after_database_outage`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** 75 s after the recovery, the event was still parked without retries.
- **Cause.** A promise cannot be cancelled, so each further timeout set `endangers_worker`.
- **Fix.** A timeout is a plain failure. With three calls of a host pending, its events fail without a call, and one starts only after a delay that doubles. The conformance check `hangs` now accepts that bound in place of the flag, and still fails a worker that has neither.
- **Test.** "a host whose calls hang fails plainly" in `worker.test.ts`
- **Cost.** An endless hang leaks a number of calls that grows with the logarithm of its duration.
