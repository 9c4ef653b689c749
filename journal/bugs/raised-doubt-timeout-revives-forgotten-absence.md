# A raised `doubt_timeout` revived a forgotten absence

- **Script:** `effects__raised_doubt_timeout_revives_forgotten_absence`
- **Found by:** the tester of the effect rules' fixes (a model).
- **How it showed:** An effect that the provider had already forgotten was repeated.
- **Cause:** [A doubt follows the current `doubt_timeout`](raised-call-timeout-never-reaches-doubt.md), which is also the retention of lookups.
- **Fix:** It still waits as long, but its retention is the smaller of the pinned and the current value.
- **Test:** `EvidenceRetentionTest.aRaisedDoubtTimeoutDoesNotExtendTheRetentionOfAnEarlierAttempt`.
- **Cost:** A value that is lowered and raised again during one doubt leaves no trace.
