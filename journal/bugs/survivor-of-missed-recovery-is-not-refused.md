# A survivor that had missed a recovery joined the next one

- **Script:** `recovery__survivor_of_missed_recovery_is_not_refused`
- **Found by:** the recovery tester (a model)
- **How it showed:** It discarded its logs instead of exiting. A unit test failed now and then.
- **Cause:** The check asked the statuses in view, and metadata could arrive before any.
- **Fix:** A recovery names the disk of each survivor, so the metadata alone decides. For a recovery of an earlier release, every survivor's status is required. Survivors begin only once they have the same recoveries.
- **Test:** `AdoptionCheckTest`. It replaces `RecoveryJoinCheckTest`, whose method is gone, and has its case too.
- **Cost:** New metadata fields.
