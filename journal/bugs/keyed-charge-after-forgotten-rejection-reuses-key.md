# The follow-up of a resent charge got the key of a forgotten rejection's follow-up

- **Script:** `restore__keyed_charge_after_forgotten_rejection_reuses_key`. **Found by** the operator tester (a model).
- **How it showed:** The forgotten history had a rejection and sent "declined". After the restore the same request succeeded, and "paid" was `fulfilled` by the replay of "declined".
- **Cause:** The reply to a resend does not show whether it is a replay, but `applied` was taken as the forgotten outcome. A lost event that had superseded the obligation has the same result.
- **Adapted:** The finder's provider answered `declined` and later applied that key. That breaks its contract, by which a decline is final for its key. This copy answers `invalid`, which is not final.
- **Fix:** An outcome counts as the forgotten one only if nothing was sent since the recovery, and no second forgotten history can have resent it. Otherwise its descendants have `may_share_key`.
  That exception, and a lookup before the first resend that served it, [were wrong and are removed](found-effect-after-forgotten-unknown-reuses-key.md).
- **Rejected:** Keys from the kind of outcome repeat a follow-up that both outcomes cause, and the restored cluster cannot know which those are.
  Keys from the request's content repeat one whose payload has the outcome's time. No derivation serves all three cases. Writing K(outcome, request): those two need K(rejected, "declined") = K(fulfilled, "declined") = K(fulfilled, "paid"), and this bug needs the first and the last to differ.
- **Test:** `ForgottenHistoryTest.effectOfAResentObligationIsSentButNotFulfilledByKeysAlone`.
- **Replaced checks:** Five tests of the rules for races expected `fulfilled` for such a follow-up with keys alone, which is this bug. They now have a provider with a lookup. Four keep their assertions, and the long chain counts 200 fulfilled outcomes instead of 200 sends.
  The simulation accepts `outcome_unknown` for a restored follow-up whose source's last attempt was a real one, or after two restores.
- **Cost:** Availability, also in the usual run without a rejection. At a provider with keys alone, the follow-up of each resent obligation is sent once and ends as `outcome_unknown`, and its own follow-ups are withheld. Such a chain used to run until its key window closed.
  Speed not measured.
