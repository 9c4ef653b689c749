# A new event preceded a restored outcome, and shifted its keys

- **Script:** `restore__new_event_before_outcome_charges_twice`. **Found by** the operator tester (a model).
- **How it showed:** A client appended an item while the providers were paused. The outcome's output then had one more obligation, so one item was charged twice and the other never.
- **Cause:** Only records that the runtime writes again counted as racing. No forgotten history had the new event at all.
- **Fix:** A record of the processor's types with a higher recovery count than the source races with it, if it precedes it. The search also continues past an earlier recovery, where it used to stop at the last one.
- **Test:** `ForgottenHistoryTest.effectOfAnOutcomeIsWithheldIfANewEventOfItsProcessorPrecedesIt`.
- **Cost:** More `outcome_unknown` where clients append during a restore. The manual now lets them wait.
- **Limit:** Lost events also change the state, and a new event can request again what the forgotten history did for an outcome. [No restore can know either](what-no-restore-can-know.md).
