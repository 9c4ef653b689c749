# An enforced deadline without a lookup waited for `max_sender_pause`

- **Script.** `history__enforced_deadline_without_lookup_waits_for_max_sender_pause`
- **Found by** the history tester (a model).
- **How it showed.** A lost node's lanes were blocked for ten minutes.
- **Cause.** Only a lookup used the deadline.
- **Fix.** With an abort, the leader aborts once the deadline has passed by its own clock. A contract without keys, a lookup or an abort is refused.
- **Test.** `UnconfirmedAcceptanceTest.callOfALostNodeIsAbortedAfterItsDeadline`
- **Cost.** Such a configuration has to drop `enforces_deadline`.
