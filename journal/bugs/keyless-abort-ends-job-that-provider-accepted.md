# A keyless abort ended a job that the provider had accepted

- **Found by:** the tester of the effects' fixes (a model), with `effects__keyless_abort_ends_job_that_provider_accepted`. No release had it.
- **How it showed:** Under `request_lifetime` and `abort`, a job that got 202, `pending` or `queued` was aborted at the lapse, and failed as `declined`.
- **Cause:** [The abort of a keyless doubt](keyless-abort-contract-never-asks-its-provider.md) did not tell a lost reply from an accepted job.
- **Fix:** After `pending`, or a 2xx that proves nothing, the abort waits for the last eighth of its retention. It then reports a finished job.
- **Rejected:** Reading `queued` as `pending` would let an unknown state confirm another obligation's refusal.
- **Test:** `EvidenceRetentionTest.abortsAKeylessJobThatWasAcceptedOnlyNearTheEndOfTheRetention` and `HttpConnectorTest.marksAnUnknownReplyToASendAsAcknowledgedOnlyForASuccessStatus`
- **Cost:** Such a job blocks its lane for most of `doubt_timeout`, as on 0.2.0. A replicated field, from feature version 2; before that, only `pending` and 202 delay the abort. A job whose acceptance was lost is still aborted at the lapse.

While such a doubt waits, its lane wakes at least every thirty-second of the retention. Otherwise the abort missed the last eighth of a short one, which the same tester showed with `effects__keyless_abort_misses_end_of_short_retention`.
