# A timer's obligation was fulfilled by a request that a lost event had caused

- **Found by** a model that checked the arguments in [What no restore can know](what-no-restore-can-know.md). Reproduced on the virtual clock, not on real processes.
- **How it showed:** An event after the backup changed the state that a stored timer's call reads, so the forgotten call sent another request under the same key. After the restore, the replay of that request fulfilled the timer's obligation.
- **Cause:** Only races between restored records made a key uncertain. A lost event can precede every record that the runtime writes after the restore.
- **Wrong guess:** It was listed as unfixable, because withholding all such work costs too much. But the request can still be sent: only the claim `fulfilled` needs proof.
- **Fix:** The call for such a record passes `may_share_key` on if it read state. Its obligations are `fulfilled` only after a proved absence, and otherwise end as `outcome_unknown`.
- **Test:** `ForgottenHistoryTest.effectOfATimerThatReadsStateIsNotFulfilledByAReplayForAnotherRequest` and `effectOfAnEmittedEventThatReadsStateIsNotFulfilledByKeysAlone`.
- **What remains:** The lost history can have done the same work under another key. The restored cluster cannot derive that key, so its data and replies equal those of a run that lost nothing, in which the work must be sent.
  `timerDoesNotRepeatTheEffectOfALostEventThatCancelledIt` is expected to fail.
- **Cost:** Availability. With keys alone, these obligations are sent once and need an operator, also if no event was lost. With a lookup and `request_lifetime`, each waits for that lifetime. Speed not measured.
