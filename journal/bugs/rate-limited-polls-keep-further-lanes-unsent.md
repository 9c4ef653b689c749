# Rate-limited polls keep further lanes unsent (open)

- **Script:** `core__rate_limited_polls_keep_further_lanes_unsent`
- **Found by:** the tester of [the rotation](pending-jobs-keep-further-lanes-unsent.md) (a model).
- **How it shows:** With a full lane table, every call is a poll, and no further job is sent.
- **Cause:** `LaneRotation` replaces only lanes that wait for a timer, and these wait for a permit.
- **State:** No fix was tried, for lack of time. An accepted or refused lane that waits for a permit, and has had a call since it was tracked, could count as idle.
