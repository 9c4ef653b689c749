# A handler's own timeout ended a Python worker

- **Script.** `values__slow_dependency_ends_python_worker_with_own_timeout`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** `wait_for` around `to_thread` ended an embedding application during an outage. No release had it.
- **Cause.** The new executor took any cancellation for an event's timeout.
- **Fix.** It releases a call's slot only if its event has timed out, and exits only if the worker owns the process.
- **Test.** `test_a_call_that_its_own_caller_cancels_still_counts_against_the_limit_of_threads`
- **Cost.** None.
