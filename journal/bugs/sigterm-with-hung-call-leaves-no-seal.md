# SIGTERM during a hung call left no seal

- **Script:** `manual__sigterm_with_hung_call_leaves_no_seal`. **Found by** the manual tester (a model).
- **Symptom:** with one node down, the restart of a second stopped the cluster, because the stop was cut off after 25 s, before the replicas closed.
- **Cause:** one fixed timeout of 25 s covered the whole stop, including the wait for calls.
- **Fix:** if calls are still in flight after 12 s, the replicas close and leave their seals, well before a supervisor's SIGKILL. The node then waits for the calls, outside that timeout, and forwards or saves their evidence.
- **Test:** `NodeStopTest`.
- **Cost:** a stop can take the longest `call_timeout`. deployment.md says how to set the supervisor's timeout.
