# A restore repeated an effect that an outcome had caused

- **Script:** `recovery__restore_repeats_effect_caused_by_outcome`, `connectors__restore_repeats_slack_message_caused_by_outcome`
- **Found by:** the recovery tester (a model); the client tester (a model) showed the lookup
- **How it showed:** 8 of 8 customers were charged twice, and a Slack message was posted twice.
- **Cause:** The outcome was dated after the restore, so the next obligation got a new key window and a late start of its lookups.
- **Fix:** The records of an obligation carry the earliest time at which a forgotten history can have written them. A not-before time counts like a timer's delay, so a chain leaves its doubt in the end.
- **Test:** `ForgottenHistoryTest.chainedEffectIsSentOnlyWithinTheKeyWindowOfItsOrigin`. The simulation has a chained effect.
- **Cost:** Feature version 2. After an old backup, such obligations end as `outcome_unknown`.
