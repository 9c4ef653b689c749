# Rate-limited polls kept further lanes unsent

- **Script:** `core__rate_limited_polls_keep_further_lanes_unsent`
- **Found by:** the tester of [the rotation](pending-jobs-keep-further-lanes-unsent.md) (a model).
- **How it showed:** With a full lane table, every call was a poll, and no further job was sent.
- **Cause:** `LaneRotation` replaced only lanes that waited for a timer, and these waited for a permit.
- **Fix:** A lane that waits for a permit, a breaker or memory to repeat a call is idle too. One that waits for its first abort is not, since it would start again with a lookup each time.
- **Test:** `BacklogTest.pollsThatWaitForPermitsYieldToUnsentLanes`
- **Cost:** A replaced lane loses its position in the queue. Speed was not measured.
