# The wait for a connection used up `call_timeout`

Script: `core__wait_for_connection_turns_answered_calls_into_unknown`.

- **Found by** the core tester (a model).
- **How it showed.** With few file descriptors, calls that the provider answered in time became `outcome_unknown`.
- **Cause.** The timeout began before the wait.
- **Fix.** It starts again at the write. The lapse already allowed for a send lease plus `call_timeout`. The wait for a former leader and the range of a lookup now add the wait too.
- **Test.** `SendLeaseTest.countsTheCallTimeoutFromTheWrite`.
- **Cost.** A call can take up to 5 s longer.
