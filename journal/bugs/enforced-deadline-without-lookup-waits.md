# An enforced deadline without a lookup waited for `max_sender_pause`

- **Script.** `history__enforced_deadline_without_lookup_waits_for_max_sender_pause`
- **Found by** the history tester (a model).
- **How it showed.** A lost node's lanes were blocked for ten minutes.
- **Cause.** Only a lookup used the deadline.
- **Fix.** With an abort, the leader aborts once it has known the attempt for its send lease, `call_timeout` and `request_lifetime`. Without a lookup or an abort, nothing can use the deadline, and the wait remains. Refusing such a contract was tried, and only stopped upgraded nodes (`replies__node_exits_with_a_deadline_contract_of_0_4_0`).
- **Wrong at first.** The wall clock decided, and the simulation found aborts of requests that could still take effect. Its model of rule R4 then had to learn that a request which arrives after an enforced deadline has lapsed (seed 149, a paused sender).
- **Test.** `UnconfirmedAcceptanceTest.callOfALostNodeIsAbortedAfterItsDeadline` and `wallClockStepDoesNotAbortACallBeforeItsDeadline`
- **Cost.** None.
