# The follow-up of a found effect gets the key of a forgotten unknown outcome's follow-up

- **Script:** `restore__found_effect_after_forgotten_unknown_reuses_key`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** A charge took effect, but its provider answered 503 until `doubt_timeout`, so the forgotten history sent "failed". After the restore a lookup found the charge, and "paid" was `fulfilled` by the replay of "failed". 0.2.0 has it too.
- **Cause:** `ForgottenRecords.isForgottenOutcome` took an effect that a lookup finds before any resend [as the forgotten outcome](keyed-charge-after-forgotten-rejection-reuses-key.md), although that can have been `outcome_unknown`.
- **Fix:** The exception is gone: every outcome that a forgotten history can have reached passes `may_share_key` on. A sibling is fixed too: a repeated `applied` reply under such a key was noted as proof of the effect, and barred a resubmit.
- **Rejected:** Keeping the exception until `doubt_timeout` can have passed. An operator's resolution or an `untraceable` reply gives `outcome_unknown` at any time.
- **Test:** `ForgottenHistoryTest.followUpOfAFoundEffectIsNotFulfilledByAnEffectUnderItsKey` and `repeatedReplyUnderASharedKeyIsNotNotedAsProof`.
- **Replaced checks:** `lookupBeforeTheResendProvesTheOutcomeOfASingleForgottenHistory` asserted this bug. The long chain still needs 200 fulfilled outcomes, now of sends after proved absences instead of found effects.
- **Cost:** Availability. A follow-up that the forgotten history did send ends as `outcome_unknown`, also if it was the same request, and its own follow-ups are withheld. Speed not measured.
