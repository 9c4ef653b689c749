# Each lost reply stalled a TypeScript stream for twice as long

- **Script.** `values__typescript_stream_stalls_twice_as_long_after_each_lost_reply`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** 7 of 12 events committed in 50 s. No release had it.
- **Cause.** The delay counted every pending call of the host, also those before a success.
- **Fix.** A success resets the count.
- **Test.** "a success ends the delay of a host whose earlier calls never end" in `worker.test.ts`
- **Cost.** None.
