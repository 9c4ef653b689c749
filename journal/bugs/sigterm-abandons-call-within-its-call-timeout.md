# SIGTERM abandoned calls within their call_timeout

- **Script:** `manual__sigterm_abandons_call_within_its_call_timeout`. **Found by** the manual tester (a model).
- **Symptom:** the node exited with 1 after 25 s, and calls that were answered after 35 s ended as `outcome_unknown`.
- **Cause:** one fixed timeout of 25 s covered the whole stop, including the wait for calls.
- **Fix:** if calls are still in flight after 12 s, the replicas close and leave their seals, well before a supervisor's SIGKILL. The node then waits for the calls, outside that timeout, and forwards or saves their evidence.
- **Test:** `NodeStopTest`.
- **Cost:** a stop can take the longest `call_timeout`. deployment.md says how to set the supervisor's timeout.
