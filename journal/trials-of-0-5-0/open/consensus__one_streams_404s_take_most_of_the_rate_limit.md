Rank 3: While one stream's targets get 404, each of their retries pauses the whole provider again, so all other streams get a quarter of its rate limit.

**Promise:** SC3 (retries get at most a tenth), SC7. reference/fairness: "Failures in one stream slow only that stream or target". CN3 documents that a 404 pauses the account "until a probe succeeds", but not that this repeats without end.

**Trigger:** An `http` provider with `rate_limit: 200/s` answers 404 for 100 targets of one stream, such as deleted channels. It accepts the calls of 40 other streams after 300 ms.

**Expected:** The other streams get most of the rate.

**Actual:** They get 51 to 52 effects a second. With replies without a delay they get 130. The rejected obligations never fail, so this lasts until somebody cancels them or their TTLs end.

**Runs:** 4 of 4. The control, with 400 in place of 404, gets 193.

**Cause:** `GrantedPermit.recordRefusal` sets the account's fault for every `MISCONFIGURED` reply, also for an obligation that was rejected before and after other work succeeded. Each fault costs the calls in flight, 250 ms (`ProbeSchedule`) and a whole probe, and the next retry is among the first 14 permits afterwards. Breakers require four streams (`DistinctStreams`), but this fault requires one.

**Siblings (by reading):** 403, which vendors use for one forbidden resource. `consensus__one_slow_call_blocks_the_probes_after_a_401` makes each pause as long as the slowest call.

**Fix:** If other work of the account has succeeded since this obligation's previous rejection, confine the fault to its target, as `PollWatch` does for polls. The obligation must still not fail.
