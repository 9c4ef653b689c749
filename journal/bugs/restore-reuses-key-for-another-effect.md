# Another effect got a forgotten one's key

- **Script:** `operator__restore_reuses_key_for_another_effect`
- **Found by:** the operator tester (a model)
- **How it showed:** A message was recorded as `fulfilled`, although the provider had only the one for another outcome.
- **Cause:** An outcome's event id does not depend on the outcome, and a restore turns `fulfilled` into `outcome_unknown`.
- **Fix:** What follows from such an outcome is not sent, and ends as `outcome_unknown`. After 16 steps it waits for `doubt_timeout`, so that a processor which answers every failure does not spin.
- **Rejected or failed:** Keys from the kind of outcome would repeat the effect of a processor that goes on whatever the outcome is.
- **Test:** `ForgottenHistoryTest.effectOfAnUnknownOutcomeIsNotFulfilledByAnotherRequestWithItsKey`.
- **Cost:** Feature version 2. An operator has to decide each such obligation, also where the key was in fact the same.
