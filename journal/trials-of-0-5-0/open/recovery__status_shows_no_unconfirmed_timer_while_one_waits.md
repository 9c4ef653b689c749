Rank 3: `cluster status` shows 0 unconfirmed timers after a decision has led to new ones, so step 5 of "After history was lost" can end early.

**Promise:** guides/recovery, step 5: repeat "until `surety cluster status` shows that nothing waits, because a decision can lead to more withheld work".

**Trigger:** One node, no fault. A processor sets a renewal timer when it gets a finding. The operator resolves two withheld charges as fulfilled.

**Expected:** `unconfirmed_timer_count` is 1 and then 2, or is unknown.

**Actual:** It is 0 for the 5 s that the script waits after each timer, and `withheld_count` falls to 0. On three nodes it was 18 of 120, with no host behind. By reading, a timer that stays unconfirmed has its renewal withheld when it fires, long after the procedure.

**Runs:** 3 of 3. The control, which starts a new count with a dry run of `confirm-timers`, passes.

**Cause:** `UnconfirmedTimers` reports its last complete scan. The scan is repeated every 30 s, and after `confirm-timers`, but not when a timer is set.

**Fix:** Keep the count in the state, where timers are set, fired, confirmed and deleted. Or request a scan when an unconfirmed timer is set, and report the count as unknown until it ends.
