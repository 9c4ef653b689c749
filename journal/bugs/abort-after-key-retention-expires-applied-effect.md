# A late `aborted` counted as proof

Script: `effects__abort_after_key_retention_expires_applied_effect`.

- **Found by** the effects tester (a model).
- **How it showed.** An applied effect was recorded as `expired`, after the provider had deleted its key.
- **Cause.** R4 aborted at any age, and `aborted` was always proof.
- **Fix.** [The same bound](absent-after-doubt-timeout-repeats-effect.md), with `key_retention`. A late `aborted` becomes `untraceable`, so it gives `outcome_unknown` and is no proof in a note either. A lookup replaces the abort if it can still prove absence. A `pending` reply restarts the retention.
- **Test.** `EvidenceRetentionTest.abortedCountsOnlyWithinTheKeyRetention`, `aLookupReplacesAnAbortThatWouldProveNothing` and `abortOfOldAcceptedWorkCountsWhileItIsReported`.
- **Cost.** An abort after 3/4 of `key_retention` (31/32 without a change of leader) gives `outcome_unknown`, also at a provider that would have remembered. Speed was not measured.
