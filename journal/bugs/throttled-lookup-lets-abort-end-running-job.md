# One failed lookup let an abort end a running job

- **Script:** `core__throttled_lookup_lets_abort_end_running_job`
- **Found by:** the core tester (a model). No release had it.
- **How it showed:** A job without a TTL or a cancel was `declined` after its key window had closed and one lookup got 429.
- **Cause:** The abort waited for the start of a lookup, not for its answer.
- **Fix:** It waits for an `absent` from `lookup_lag` after the window. Only in the last eighth of the abort's retention does a failed lookup suffice. Calls are at most 1/32 of that retention apart, so that backoff cannot miss it.
- **The simulation** accepted every late abort as `declined`. It now accepts one of pending work only after a failed lookup. That alone caught nothing in 5,000 seeds without the lookup, so some work now outlasts its key window behind errors.
- **Test:** `EvidenceRetentionTest.abortsAfterUnansweredLookupsOnlyNearTheEndOfTheRetention`, and the mutant `ABORT_WITHOUT_LOOKUP`.
- **Cost:** A provider that answers aborts but no lookups blocks the lane for hours longer. The last abort can still end running work, which keeps the outcome definite.
