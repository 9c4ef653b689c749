# The follow-up of a found effect gets the key of a forgotten unknown outcome's follow-up

- **Script:** `restore__found_effect_after_forgotten_unknown_reuses_key`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** A charge took effect, but its provider answered 503 until `doubt_timeout`, so the forgotten history sent "failed". After the restore a lookup found the charge, and "paid" was `fulfilled` by the replay of "failed". 0.2.0 has it too.
- **Cause:** `ForgottenRecords.isForgottenOutcome` takes an effect that a lookup finds before any resend [as the forgotten outcome](keyed-charge-after-forgotten-rejection-reuses-key.md), although that can have been `outcome_unknown`.
- **Status:** Open. No fix was tried, for lack of time. One would set `may_share_key` on the descendants whenever the forgotten history had time to give up. That changes which outcomes the simulation must accept, so it needs a full simulation run.
