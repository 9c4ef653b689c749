# A restored original takes effect beside its forgotten copy

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Found by** a tester (a model), from reading. Reproduced on the virtual clock, not on real processes.
- **How it shows:** The backup has an open obligation. It is rejected as `invalid`, an operator corrects the account and resubmits it, and the copy takes effect. After the restore the original succeeds too.
- **Cause:** The copy has a new key, and the restored data has no trace of it. A processor that answers the rejection with a new obligation has the same result.
- **Tried:** The copy kept the key of its original. That passed the test below, but no resubmit succeeded any more at a provider that replays a rejection, as Stripe does for a refund (`resubmitSucceedsAtAProviderThatReplaysTheRejectionOfTheOriginal`).
  It also broke the promised new key (`ObligationTest.handsAnUnprovableDoubtToAnOperator`). It was undone.
- **Why no fix is possible:** Since a provider may replay a rejection, a resubmit must use a new key at some time, however often it tries the old one first. A provider that replays nothing gives the same replies if the account is corrected just before that send.
  It then has the effect under the new key, and no trace of the old one. With keys alone, the restored cluster has the same data and replies as if the original had never been sent, and in that run it must send it.
- **Rejected without code:** Looking up the copy's key before each restored send. It needs a lookup that proves absence, and a rejected copy can be resubmitted in turn without a trace, so no finite number of lookups is enough.
  A [lookup before each resend](failing-lookups-block-resends.md) has also stalled restored work. Barring the old key before the resubmit needs `abort`.
- **The same with a rerun:** An event that is unprocessed in the backup fails, is skipped, and is rerun by the same version. After the restore it runs under its first key. If nothing had followed the backup, the data would be the same and the event would have to run.
  So it is with an event that is parked in the backup, and retried after the restore. Its output could be withheld, but the checkpoint would need a mark of the retry, and the unprocessed event would remain. That was not built. The output of another version is withheld.
- **Remedy:** The restore's checklist says to cancel what was resubmitted or rerun since the backup.
- **Tests:** `ForgottenHistoryTest.restoredOriginalDoesNotRepeatTheEffectOfAForgottenResubmit` and `ForgottenRerunTest.retryByTheSameVersionDoesNotRepeatTheEffectOfAForgottenRerun`, expected to fail.
