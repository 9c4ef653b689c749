# A rolling backup dropped fulfilled sent events

- **Script.** `archive__rolling_backup_drops_fulfilled_sent_events`
- **Found by** the archive's tester (a model).
- **How it showed.** After four nodes were restored, 10 of 28 fulfilled events were missing in their targets, and nothing was listed.
- **Cause.** The target's partition continued from an older copy than the sender's, and a fulfilment was final.
- **Fix.** The sender links the fulfilled events of each pair of streams (`Rule.CHECKED_SENT_EVENTS`). After a recovery that lost history, it follows the links back to the last event that the target has. Each later one gets a `correction` to `outcome_unknown`, and is withheld. See [the design](../histories-and-losses.md).
- **Not done, or wrong at first.** Events that were fulfilled before feature version 4 have no links, so a backup of 0.4.0 is not checked. Neither is an event whose record the sender has trimmed.
- **Test.** `SentEventTest.withholdsTheFulfilledEventsThatARecoveryTookFromTheTarget`
- **Cost.** One key for each pair of streams, and one hash, read and write for each sent event. After a lossy recovery, one lookup for each pair, for which its lane waits.
