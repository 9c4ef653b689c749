Rank 2: The 18th withheld obligation of a chain is not listed, and blocks new and resubmitted work of its lane for 24 hours, while `cluster status` shows that nothing waits.

**Promise:** guides/recovery, steps 3 and 5 ("New work now flows"; "until `surety cluster status` shows that nothing waits"), G9. No document mentions this limit.

**Trigger:** One node, no fault. A processor sends 20 payouts to one target, and each outcome starts the next payout once. It never retries. A backup has the event that starts the batch. After the restore, the operator follows the procedure.

**Expected:** All 20 payouts, and one new payout, are sent.

**Actual:** None is sent. 17 are listed, denied and resubmitted. The 18th stays open, with the 17 copies and the new payout behind it. The counts of withheld and denied work are 0. `obligations list` shows it as `in_doubt`, waiting as `withheld`, without an end. The script waits 20 s; the 24 hours are from the source.

**Runs:** 3 of 3. The control, with 15 payouts, passes.

**Cause:** Above `RestorePolicy.MAX_UNDELAYED_DEPTH`, `checkObligation` sets `in_withheld_loop`. The obligation then stays in its lane for `doubt_timeout` (`getRemainingDelayMs`), and `WithheldIndex` lists only settled ones.

**Siblings (by reading):** Timers inherit the depth, so a periodic job whose outcome sets its next timer reaches it after 17 periods without a confirmation. Each further link waits another day. The 18th payout also follows the new work of its lane once it is resubmitted.

**Fix:** List and count such an obligation, and let the bulk commands decide it. Keep it out of the lane, or delay the delivery of its outcome instead. Removing the limit is unsafe, because a processor that answers every outcome would then loop without end.
