# Hung threads of one Python event parked every stream

- **Script.** `reports__python_hung_thread_parks_every_stream`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** Each retry lost a thread of the default executor, until no stream had one.
- **Cause.** A timeout cancels the task, but not its call of `asyncio.to_thread`.
- **Fix.** The worker's executor no longer counts a timed-out event's call against its limit, and a worker's own process exits at 512 of them. The stream is still retried, so it continues after an outage. An executor that an embedding application has set or used is not replaced.
- **Test.** `test_the_threads_of_a_timed_out_event_delay_no_other`
- **Cost.** Up to 512 more threads.
