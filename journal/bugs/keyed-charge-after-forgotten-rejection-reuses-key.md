# The follow-up of a resent charge can get the key of a forgotten rejection's follow-up (open)

- **Script:** `restore__keyed_charge_after_forgotten_rejection_reuses_key`, which still fails. **Found by** the operator tester (a model).
- **How it showed:** The forgotten history had a rejection and sent "declined". After the restore the same request succeeded, and "paid" was `fulfilled` by the replay of "declined".
- **Cause:** The reply to a resend does not show whether it is a replay, so `applied` is taken as the forgotten outcome.
- **Adapted:** The finder's provider answered `declined` and later applied that key. That breaks its contract, by which a decline is final for its key. This copy answers `invalid`, which is not final.
- **Attempt:** Marking the descendants of every resent obligation with `may_share_key`. Six cases of `ForgottenHistoryTest` then failed: with keys alone, every follow-up after any restore ends as `outcome_unknown`, and every chain stops at its third step. It was undone.
- **Why it is open:** In one run the charge and "paid" were applied before the restore. In the other the charge was rejected and "declined" was applied. The backup and both replies are equal. The first and usual run is promised `fulfilled`, since the provider answers within the key window, and the second must not get it.
- **Rejected, by reasoning:** Keys that depend on the kind of outcome repeat the effect of a processor that does the same for each outcome.
