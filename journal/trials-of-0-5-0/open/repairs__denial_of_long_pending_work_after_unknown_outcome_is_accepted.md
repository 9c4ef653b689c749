Rank 1: After an unknown outcome, the denial of a charge that is still pending is accepted within seconds if the charge has been pending for longer than `doubt_timeout`, so its resubmit charges twice.

**Promise:** EF7, B3, and effect-protocol.md: "That also holds after an unknown outcome, where pending work counts as running for `doubt_timeout`".

**Trigger:** `doubt_timeout` is 20 s, and every lookup has answered `pending` for 25 s. With the default, that is a bank debit on its second day. The denial gets 409, which advises `outcome_unknown`. The operator follows that, and denies 3 s later. The last `pending` reply was 7 s old in the run that was read.

**Origin:** 0.4.0 has it too. 00f15947 is incomplete. Its journal admits only work that stays pending for `doubt_timeout` *after* the outcome.

**Cause (by reading):** `ResolutionGate.getRemainingLapseMs` calls `PendingReplies.mayStillRun`, which dates the last *listed* pending reply. Repeated `pending` polls of an accepted obligation appear not to be listed, so that date is the acceptance.

**Sibling (by reading):** Sixteen listed failures evict the pending reply of an accepted obligation, because `retainLastReply` skips those.

**Fix:** Store in the outcome that the obligation was accepted and not in doubt, and count `doubt_timeout` from the outcome then.

**Runs:** 2 of 2, and 1 of 1 on 0.4.0. The control passes.
