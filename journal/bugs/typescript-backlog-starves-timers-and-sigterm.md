# A TypeScript backlog starved timers and SIGTERM

- **Script.** `sdks__typescript_backlog_starves_timers_and_sigterm`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** No timer ran for a minute, and an exit took 90 s.
- **Cause.** Handlers ran in the message callback, of which Node.js runs up to 1,000 in a row.
- **Fix.** The callback only queues the offers. Each iteration of the event loop starts them for 5 ms.
- **Test.** "a timer runs between the deliveries of a backlog" in `worker.test.ts`
- **Cost.** One more phase of the event loop before a delivery starts.
